---
kind: bug
area: overload
status: current
---
# A hung compaction delayed bulk writes again after each flush

**Found by** an independent check by a model, as a lead. A test of the engine confirmed it. It was not shown on real processes.

**Cause.** A leader [waits for a member](bulk-pacing.md) whose compactions are behind until that has made no progress for 20 s. The progress was the bytes of all tables, so each flush of any shard began another 20 s, until level 0 was full.

**Fix.** Only compactions, rewrites and salvages count, because only they reduce level 0. Flushes, installations and the merges of runs do not.

**Cost.** Bulk writes resume beside a compaction that writes nothing for 20 s, even if flushes continue. That was the documented rule.

**Test.** `TestCompactionProgress_DoesNotGrowWithFlushesWhileCompactionsAreStuck`, with a mutation.

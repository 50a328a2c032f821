---
kind: bug
area: recovery
status: current
---
# The export of a new history put an import's counter 20 days ahead

**Found by** an independent check by a model.

**How it showed.** A cluster imported an export from within 35 minutes of a restore. After a restore of its earlier backup, the digits of its appends fell.

**Cause.** A [new history](new-history-reuses-versions.md) sets the counter to the time. An export added up to 2^41 to it, which the time passes in 36 minutes. The import took that for a counter
beyond the clocks, and added the Unix time in microseconds, which is 20 days. No earlier backup can know of that.

**Fix.** An export adds at most 2^33, or 8.4 s, and an import waits for up to 20 s until the time has passed a counter. The gap for the source's later writes comes from the import's time, as before.
The rounding alone would not do, because a write of a transaction that is committed but not yet applied gets the gap in its version.

**Cost.** An import can wait for about 9 s, if its source began a history just before. The version of such a write is 2^32 instead of 2^40 above its shard's counter, so the source could give it to the same key after 4 billion further writes in that shard.

**What remains.** An input whose own versions are above the time. A backup from before it is the same for every such input, so no restore can exceed them all and leave room to grow.

**Test.** `TestRestore_ExceedsTheVersionsAfterALaterImportOfARecentHistory`.

---
kind: bug
area: damage
status: current
---
# The check before an erasure missed damage that only a restart reads

**Found by** an independent check by a model, on real processes, after the [first fix](reduction-erases-intact-replicas.md).

**How it showed.** One of three running replicas had a flipped bit in an unflushed log entry, or in a cached table block. `set-replicas 1` kept that one. After a restart the shard did not load, or the record was unreadable.

**Cause.** A checksum reads the memtables and the block cache, not the files.

**Fix.** The controller's `GetChecksum` sets `verifies_files`, before a reduction and before it erases a lost store. The node then reads the unflushed entries from the log, and validates the shard's table files.
A damaged entry starts a flush, and a damaged table a repair. The call fails until then, so the change can only delay an erasure.

**Rejected.** A flush of every checked replica would fail on a full disk, which is one reason to lower the count.

**Cost.** The checked node reads the shard's tables a second time. The checksum's rate limit applies between files, not within one.

**Limit.** A node of an earlier release ignores the field: in `test/repro/earlier_release_hides_cached_damage.py`, 2 of 6 records are lost. At first, reads [used the page cache](page-cache-hides-damage.md), and damage in a [table of several shards](shared-table-blocks-check.md) started no repair.

**Test.** `TestSetReplicaCount_FindsDamageThatOnlyARestartReads`, with the mutations `replicas_removed_without_reading_log` and `replicas_removed_without_reading_tables`.

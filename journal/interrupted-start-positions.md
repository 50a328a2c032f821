---
kind: bug
area: damage
status: current
---
# An interrupted start excluded unloaded replicas from repairs

**Found by** an independent check by a model of [the repair from unloaded replicas](unloaded-repair-sources.md), on real processes.

**How it showed.** The first start of two nodes with an unreadable state was killed. Their shard then had no leader after any later start.

**Cause.** The log recorded the boot before `POSITIONS` did, so the killed start looked like a run of an earlier release. The [clock leads](aborted-start-clock-leads.md) once had the same mistake. A full disk also removed the file.

**Fix.** The file gets the IDs of the previous and the new boot before the log records the new one. An earlier release can reuse a boot number, but no ID. The file is overwritten in place, which needs no free space.

**Cost.** Three syncs per write instead of two, and one more write per start.

**Test.** `TestPositions_DescribeOnlyCompleteTablesOfTheirReplica` interrupts two starts.

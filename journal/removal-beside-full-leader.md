---
kind: bug
area: space
status: current
---
# A removal ignored the leader's own full disk

**Found by** an independent check by a model of [the earlier fix](removal-beside-stalled-voters.md). Two of five disks were just below their reserve, so their nodes still led. After `set-replicas 3`, 11 of 32 puts failed with `disk_full`.

**Cause.** The leader always counted itself among the voters that take writes.

**Fix.** It applies the followers' rule to its own disk. That is safe, because it only refuses more removals.

**Cost.** More shards keep their surplus voters beside full disks.

**Test.** `TestReplicaCount_ThatFallsBesideAFullLeaderKeepsWritesAndAllowsADrain`.

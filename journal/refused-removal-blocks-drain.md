---
kind: bug
area: space
status: current
---
# A refused removal blocked the drain of full nodes

**Found by** an independent check by a model of [the earlier fix](removal-beside-stalled-voters.md). After `set-replicas 3` beside two full disks of five, a drain of those nodes never ended, although three empty nodes had been added.

**Cause.** The planner removes surplus voters before it continues a move. The leader refused that removal, because the majority would need a full disk, and only the move could replace that disk.

**Fix.** If a move leaves a full node and the removals have failed, the planner alternates them with adding or promoting a learner on a node with space. Alternating on every failure was rejected, because the same counter rotates the surplus voters and would skip one.

**Why it is safe.** Each step is still one membership change, with the leader's usual checks. A promotion needs a learner that has caught up, and adds one voter with space while it raises the quorum by at most one. No new removal is allowed.

**Cost.** Such a shard has several extra voters until the full nodes have left.

**Test.** `TestReplicaCount_ThatFallsBesideAFullLeaderKeepsWritesAndAllowsADrain`. Without the fix it failed for only 4 of 8 seeds, so the mutation
uses `TestPlanner_DrainsFullNodesWhileTheLeaderRefusesEachRemoval`, whose model has no schedule.

---
kind: bug
area: recovery
status: current
---
# An earlier recovery erased a later one

**Found by** an independent check by a model of commit 651ab25.

**How it showed.** `recover` ran on nodes 1 and 2 of five, which then failed. It ran again on nodes 3 and 4, which acknowledged ten increments. When nodes 1 and 2 returned, they fenced and erased
nodes 3 and 4, and a balance of 20 became 10.

**Cause.** Both commands added the same gap to the same topology version, and nodes adopt the higher version. So the side whose topology had changed more often won, and with equal versions both served.

**Fix.**

- A recovery derives the topology version from the time, as it already did for memberships. It also does so when the metadata group survives.
- A node can have an earlier recovery's replicas although the later one has not named it, because no shard needed it. It fences itself when a newer topology lacks a lost store that its own lists.
  The list only grows within one history. The controller ignores the memberships of such a node, which can have higher versions than those of the running shards.
- The stores of the side that stops [keep their writes](fenced-writes-erased.md).

**Safety.** A node that fences itself was not running during the later recovery, or missed its fence because the command was interrupted. In the first case every shard had a majority without it, or it had to be
named as lost. In the second the command must be repeated anyway, and reads the fenced store.

| Option | Result |
|---|---|
| Do not adopt a topology that fences the node if its own fences the sender | Rejected: both sides would serve for good |
| Let the side with writes win | Rejected: both can have writes, and in different shards |
| Order by time | Chosen. The two commands share no node, so nothing else orders them |

**What remains.** If the second command's clock is behind the first's by more than the time between them, the earlier recovery continues, and answers without the later one's writes. Those stay in the fenced stores, and `status` says so.

**Cost.** Topology versions have 19 digits after a recovery. [Three gaps of this fix](overlapping-recoveries.md) were found later.

**Tests.** `TestRecover_SupersedesAnEarlierRecoveryOnTheLostNodes` and `TestRecover_FencesAnUnnamedNodeOfAnEarlierRecovery` in the simulation.

---
kind: bug
area: fleet
status: current
---
# A hot shard got no node of its own while all nodes were saturated

**Found by** an independent check by a model, as [a loosened test](loosened-tests.md).

**Cause.** [Leaders move by capacity](leaders-by-capacity.md), and only to a node with room. When all nodes are saturated, all utilizations are 1 and no node has room.
The other shards of the hot shard's leader then stayed, and were refused as often as that shard.

| Option | Outcome |
|---|---|
| Let a saturated node gain leaders from a lagging one | Not built. It needs the hot shard's leader to lag, which the simulation's does not, and would move leaders between equally overloaded nodes |
| Equal shares of the offered rate while all are saturated | Not built. A closed loop saturates all nodes once the shares follow their capacities, and this would undo that |
| **Isolate only a shard with over a third of the offered requests** | Taken. That is the share at which a concentrated copyset isolates one |

The offered rate of a shard is its served rate, plus its part of its leader's refusals. The served rate alone does not show a hot shard, because its node serves no more than the others.
The leader must have been saturated for four samples. Its other shards go to the nodes without lag, in proportion to their capacities.

**Cost.** The four other nodes of a copyset of five get a quarter more shards, although they have no room. Only the hottest shard of a copyset is isolated. It was not run on real nodes.

**Tests.** `TestSaturatedCopyset_LeavesAHotShardAloneOnItsNode` has its original form. `TestShares_LeaveAHotShardAloneWhileAllNodesAreSaturated` also requires that no leader moves in the next ten minutes.

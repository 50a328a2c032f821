---
kind: bug
area: recovery
status: current
---
# Three losses after recoveries on both sides of a partition

**Found by** an independent check by a model of the [first fix](earlier-recovery-wins.md), on real processes. Commit 651ab25 erases the other side in all three.

| How it showed | Cause | Fix |
|---|---|---|
| Two commands started together, and both sides took a put. One side was erased | A history is identified by its version, which was the time in microseconds. Within 33 ms, two counted as one | A version is the Unix second, then a survivor's node ID, then the gap. The two sides share no survivor |
| One side was recovered twice. A repeated command copied its fenced store over the running shards | A running replica from before the last fork counted as discarded. I had assumed that the source runs too | That holds only if it does. Otherwise the command refuses |
| A node of 651ab25 had the earlier recovery's replicas, and the later command did not name it. The controller replaced the running shards with them | Only the node itself checked for another recovery | `recover` refuses survivors of that release. The controller changes no shard while a running replica has writes after its fork |

| Option | Result |
|---|---|
| A random ID in the membership's origin | Rejected: six comparisons of versions would each need it, and the topology has the same problem |
| Versions in nanoseconds | Rejected: it only narrows the window |
| List the recovered memberships in the topology, and fence every other | Not built. It would also stop an unnamed node of an earlier release |

Simultaneous commands also started their record versions only milliseconds apart. The node ID now adds a multiple of 2^40 to them.

**What remains.** A node that 651ab25 has recovered, that still runs that release, and that a later recovery on the other side does not name, answers from its own history until it is emptied and `recover` is repeated.
The other replicas are revoked, but not erased: on real processes that procedure restored all four acknowledged keys. Since [a later fix](unnamed-unreachable-node.md), the controller fences that node.

**Cost.** Versions after a recovery exceed 2^53, so the metric `onelog_topology_version` and a JSON parser with floating-point numbers round them. Within one second, the node ID decides which recovery continues.
A shard with two running histories is not repaired until `recover` is repeated.

**Tests.** `TestRaiseVersion_SeparatesSimultaneousRecoveriesOnDifferentNodes`, `TestPlanFromSurvey_KeepsTheWritesOfEachHistory`, `TestCheckReleases_RefusesASurvivorOfAnEarlierRelease` and `TestPlanner_ErasesNoReplicaWithWritesAfterTheFork`.

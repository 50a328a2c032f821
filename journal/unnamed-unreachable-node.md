# A recovery left an unreachable node unfenced

**Found by** an independent check by a model of [the fix for overlapping recoveries](overlapping-recoveries.md), on real processes.

**How it showed.** Six nodes had the copysets 1, 3, 5 and 2, 4, 6, and node 6 ran 651ab25. A partition separated 1, 3, 6 from 2, 4, 5. `recover` ran on the first side, and later on the second, where it named
only nodes 1 and 3. Nodes 2 and 4 acknowledged four puts, and all four were absent after the partition.

**Cause.** `recover` asked only about the nodes of shards without a majority, so node 6 neither received the fence nor was listed in it. The first recovery had given its replicas higher membership versions
than those on nodes 2 and 4. This release fences itself when it sees another recovery's topology, but an earlier one adopts it, and its replicas then count as the current ones.

**Fix.** A plan that changes any shard needs every node of the topology to answer or to be named as lost. That includes a node that is starting, and one whose volume may not be mounted.

**Why it is safe.** The change only adds a refusal, before anything is changed. After it, each store of the topology either runs, and is surveyed, or is in the fence, which every release from format version 2 obeys.
The controller ignores the memberships of a fenced store. A node that only the other side has added is not in the topology.

| Option | Result |
|---|---|
| Fence every unreachable node without asking | Rejected: a fence cannot be revoked, and the node may only be restarting, or hold the records that a damaged replica needs |
| Ask only about nodes of an earlier release | Rejected: an unreachable node's release is unknown |
| List the recovered memberships in the topology, and fence every other | Not built: earlier releases record none, and the node would serve until the controller had polled it |

**What remains.** If the second side runs no `recover`, its nodes are the lost nodes of the first, which is a known issue of its own.

**Cost.** `recover` now waits for a node that is down although its shards have a majority. If the operator names it instead, it is rebuilt.

**Tests.** `TestPlanFromSurvey_FencesOrWaitsForEveryStoreThatIsNotRunning` and the mutation `recovery_omits_unreachable_node`. On real processes, the second command of the case above now fails with
`node 6 is not running`. With node 6 named, none of the four keys was absent in two runs.

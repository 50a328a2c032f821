---
kind: bug
area: recovery
status: current
---
# A recovery left an unreachable node unfenced

**Found by** an independent check by a model of [the fix for overlapping recoveries](overlapping-recoveries.md), on real processes.

**How it showed.** Six nodes had the copysets 1, 3, 5 and 2, 4, 6, and node 6 ran 651ab25. A partition separated 1, 3, 6 from 2, 4, 5. `recover` ran on the first side, and later on the second, where it named
only nodes 1 and 3. Nodes 2 and 4 acknowledged four puts, and all four were absent after the partition.

**Cause.** `recover` asked only about the nodes of shards without a majority, so node 6 neither received the fence nor was listed in it. The first recovery had given its replicas higher membership versions
than those on nodes 2 and 4. This release fences itself when it sees another recovery's topology, but an earlier one adopts it, and its replicas then count as the current ones.

**What failed.** In 5531540, a plan that changed any shard needed every node of the topology to answer or to be named as lost. With node 6 named, none of the four keys was absent in two runs.

The wrong guess was that a refusal cannot lose data. It made the operator name a node that was merely down, and a named node is fenced and erased. Independent checks by a model lost
[the last readable copy of a record](last-intact-replica-erased.md) that way, in a shard that the plan did not list, and left another shard without a leader after one flipped bit. Guards helped only if the damage was known.
Those cases need one release and one recovery, and this bug needs two of each, so the change was undone. No release had it.

| Option | Result |
|---|---|
| Fence every unreachable node without asking | Rejected: a fence cannot be revoked, and the node may only be restarting, or hold the records that a damaged replica needs |
| Ask only about nodes of an earlier release | Rejected: an unreachable node's release is unknown |
| List the recovered memberships in the topology, and fence every other | Rejected at first, because earlier releases record none. But only the later recovery has to |

**Fix.** `recover` records the stores that it has neither seen nor declared lost, and the membership version of each shard that it leaves alone. If such a store reports a version that is higher by a recovery's gap,
the controller ignores its replicas and fences it. Otherwise it deletes the store from the list. A further `recover` refuses to run beside such a store. In three runs of the reported case, no key was absent.

**Safety.** A recorded shard had a running majority, and in that history only `recover` makes such a gap, which replaces the record. So a node that was merely down is never fenced.
The fence is the one that a node of this release already applies to itself, and the store is kept. An earlier release's `recover` carries the record over without knowing it, so a record
counts only until the topology version makes the next gap. 651ab25 makes none if the metadata group survives, but that group's controller has then checked each running store within a poll.

**Limit.** The node serves until the controller has polled it. Before the partition ends, no node [can know of the recovery](lost-nodes.md), and afterwards the earlier release's code does not stop by itself.

**Cost.** The topology grows by up to nine bytes per shard until those nodes have returned or are removed.

**Tests.** `TestPlanner_FencesAnUnsurveyedStoreOnlyIfItHasAnotherHistory`, `TestRecover_ListsAnUnnamedStoreUntilItReturns`, `TestPlanFromSurvey_RefusesARunningNodeOfAnotherRecovery` and the mutation `unsurveyed_store_replaces_majority`.

---
kind: bug
area: recovery
status: current
---
# Intact data was unusable once only fenced stores remained

**Found by** a model that reviewed the [retention of fenced stores](fenced-writes-erased.md).

**How it showed.** `recover` ran on two of five nodes. The three lost nodes returned with a later write, and were fenced. The two then lost their disks. Three intact stores had every write, and `recover` asked for a backup.

**Cause.** New voters must be running stores. A fenced store never runs again, and only a controller added empty nodes. Kept stores make this state last until an operator acts, where it had lasted seconds.

**Fix.** If a store is fenced and no other one runs, the plan treats the empty nodes as survivors. The command adds them with a raised topology, and then plans again.

**Safety.** It adds only directories that the controller would accept, and only after the plan has passed, so every unreachable holder of a shard is named as lost. The step deletes nothing. After an interruption an
added node is an ordinary survivor without replicas. The replaced stores become lost stores, so one that returns is fenced and compared.

| Option | Result |
|---|---|
| Let a fenced store vote again | Rejected: a fence cannot be revoked, because any node may still hold it |
| Let the operator empty one fenced node, and nothing else | No effect: nobody would add it |

**Cost.** None outside this state.

**Test.** `TestRecover_CopiesFencedStoresToEmptyNodesIfNoOtherStoreRemains` in the simulation.

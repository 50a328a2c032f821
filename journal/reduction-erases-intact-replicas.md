---
kind: bug
area: damage
status: current
---
# A lower replica count erased the last readable copies of a record

**Found by** an independent check by a model, on real processes. 504bdeb has the bug.

**How it showed.** One of three replicas had a flipped bit that nothing had read. `set-replicas 1` kept that one, and erased the other two.

**Cause.** The same as for [lost stores](last-intact-replica-erased.md). A move reads every record for its snapshot, but a reduction read none.

**Fix.** The controller publishes a smaller placement only after one of its nodes has computed a checksum. It removes no published voter, so a damaged replica is repaired from the others meanwhile.
The wait follows from the stored plan, so a new controller repeats it. It only delays removals, and the lower count still applies to writes at once.

**Rejected.** A check before each removal cannot tell a reduction from a move, whose extra voter should stay as briefly as possible.

**Cost.** A reduction reads every shard once, one at a time per node. A shard keeps its replicas while no remaining one can be repaired.

**Test.** `TestSetReplicaCount_RepairsTheRemainingReplicaBeforeItRemovesTheOthers`, with the mutation `replicas_removed_without_checksum`.

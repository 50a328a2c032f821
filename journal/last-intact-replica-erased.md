# The controller erased a named node with the last readable copy of a record

**Found by** an independent check by a model, on real processes. It was a regression of [the wait for every unreachable node](unnamed-unreachable-node.md), which was undone. The guards below remain for nodes that the operator names.

**How it showed.** Node 6 was down, and one record of its shard had a flipped bit on both other replicas. `recover` ran for another shard, and needed node 6 to be named as lost. It returned intact and was erased, and the key answered `read_failed`.

**Cause.** Both `recover` and the controller assumed that a shard with a running majority needs nothing from a lost store.

**Fix.** `recover` refuses to fence a voter of a shard whose running voters are all damaged, unless `--discard-damaged` is given. The controller keeps a fenced store while one of its shards is in that state.
Both only add refusals. In the reported case, the command now fails and asks for node 6.

**Rejected.** A repeated `recover` could copy the fenced replica, but the shard has kept serving, so that would lose its later writes.

**What remains.** Both rules need the damage to be known. If it is found after the fence, the store is kept, but no command copies the record back. If it is found on every running voter only after the erasure, the record is lost.
A second check showed that on real processes, and that a voter which needs a snapshot counts as intact. The shard then has no leader until the damaged node is stopped and named as lost.

**Cost.** A node that is really lost needs `--discard-damaged` in that state.

**Tests.** `TestPlanFromSurvey_RefusesToFenceTheLastIntactVoterOfAServingShard`, `TestCheckFencedWrites_KeepsTheLastIntactReplicaAndAStoreOfAnEarlierRelease` and the mutation `last_intact_replica_erased`.

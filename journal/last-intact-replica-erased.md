---
kind: bug
area: recovery
status: current
---
# The controller erased a named node with the last readable copy of a record

**Found by** an independent check by a model, on real processes. It was a regression of [the wait for every unreachable node](unnamed-unreachable-node.md), which was undone. The guards below remain for nodes that the operator names.

**How it showed.** Node 6 was down, and one record of its shard had a flipped bit on both other replicas. `recover` ran for another shard, and needed node 6 to be named as lost. It returned intact and was erased, and the key answered `read_failed`.

**Cause.** Both `recover` and the controller assumed that a shard with a running majority needs nothing from a lost store.

**Fix.** `recover` refuses to fence a voter of a shard whose running voters are all damaged, unless `--discard-damaged` is given. The controller keeps a fenced store while one of its shards is in that state.
Both only add refusals. In the reported case, the command now fails and asks for node 6.

**Rejected.** A repeated `recover` could copy the fenced replica, but the shard has kept serving, so that would lose its later writes.

**Two gaps.** A second check by a model showed that both rules needed the damage to be known. A named node was erased before anything had read the flipped bits, and the record was lost.
It also showed that a voter which needs a snapshot counted as intact, so `recover` fenced the only source of that snapshot, and the shard had no leader.

**Second fix.** The controller erases a fenced store only after the leader of each of its shards has computed a checksum that began after the store was seen fenced. That reads every record on every voter,
so the first rule then applies. A voter counts as intact only if it has applied what a damaged one has flushed. Both changes only delay an erasure or refuse a command, and a checksum entry is no write.

| Option | Result |
|---|---|
| Compute the checksums in `recover`, before the fence | Rejected: it prolongs every outage by a read of whole nodes at 256 MiB/s, also when the named nodes never return |
| Let a fenced replica be the source of a repair | Rejected: the damaged block may hold a later write of any of its keys, which the older replica would silently undo |
| Compute them before the erasure | Chosen |

With node 6 named and the damage unread, 504bdeb erased its store in two of two runs, and the fix kept it in two of two. With the lagging voter, `recover` now refuses to name node 6.

**Limit.** No command copies a record back from a kept store. The [check of the files](verification-misses-cached-damage.md) reads through the page cache, so it misses damage that the operating system's copy of a block hides.

**Cost.** A node that is really lost needs `--discard-damaged` in that state. A lost node that returns is rebuilt only after one read of its shards. Starting it empty skips that.

**Tests.** `TestRecover_KeepsALostStoreUntilItsShardsHaveReadEveryRecord`, `TestPlanFromSurvey_RefusesToFenceTheLastIntactVoterOfAServingShard`, `TestCheckFencedWrites_KeepsTheLastIntactReplicaAndAStoreOfAnEarlierRelease`,
and the mutations `last_intact_replica_erased`, `lost_store_erased_without_checksums` and `lagging_voter_counts_as_intact`.

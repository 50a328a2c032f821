---
kind: bug
area: recovery
status: current
---
# Trusted copies from before a recovery gave a shard two leaders

**Found by** an independent check by a model of [the conflict of histories](incomparable-histories.md), whose author had named the case.

**How it showed.** On ten real processes a shard moved, lost its majority and was recovered. `trust-disks --ignore-silent-nodes` then accepted copies from before the move.
30 s after the other nodes had returned, two nodes answered a read with the new value and eight with the lost one. `status` reported no leader.

**Cause.** The controller takes a shard's latest membership, which was the recovered one, and the leader with the highest term, which was the trusted one.
It acts only if both are of one history, so it did nothing. The conflict covered only histories since the same recovery.

**Fix.** A trusted history whose leader has a majority beside a later recovery is a conflict, which stops both. A recovery leaves its predecessor no majority, so an ordinary `recover` causes none.
Only the recovered history can be kept. The operator can copy the trusted data directories first.

| Option, judged without building it | Why not |
|---|---|
| Take the leader of the latest history | The controller would erase the trusted replicas with their writes |
| Let the operator keep the trusted history | An epoch adds 2^10 replica IDs per second and a recovery 2^30, so no term is high enough. It needs a `recover` from a chosen source |
| Count every replica whose epoch began after the recovery by the clocks | A `recover` shortly after `trust-disks`, or with clocks that were ahead, would stop its own shard |

**Cost.** The controller also reads the replicas of recovered and restored shards for a conflict in each round. No format changes.

**Tests.** `TestTrustDisks_StopsAShardThatAlsoHasARecoveredHistory`, and `TestRecover_EndsAConflictOfHistories`.

## A revocation or a fence hid the trusted leader

That fix needed a trusted leader. If a returning topology had revoked the trusted replicas first, the controller erased them. After a fence the shard had no leader, and `recover` chose the recovered history.

**Cause.** A recovery outranked every earlier membership, and did not record which histories it had replaced.

**Fix.** The origin of a recovered membership lists the trusted histories that the command has seen, with their ancestors, and so does a revocation. A replica of any other trusted history is a conflict, with or without a leader.
Its store does not declare itself damaged, and `recover` skips the shard unless it has `--discard-damaged`. A fenced store was already kept until an operator erases it.

**Cost.** Up to 512 bytes per membership and revocation of a shard that was trusted and then recovered. Only such shards have the fields, so they need format version 6.
A removed replica on a node that was silent during a recovery from an older backup now stops the shard when it returns.

**What remains.** Only the recovered history can be kept. A recovery by a release before format version 5 has no history number, and so causes no conflict. No fix of these two was built.

**Tests.** `TestTrustDisks_KeepsReplicasThatAnEarlierRecoveryHasRevoked` replaces the expected failure. `TestTrustDisks_KeepsStoresThatWereReplacedAfterARecovery` and
`TestRecover_DiscardsATrustedHistoryBesideARecoveredOneOnlyOnRequest` are new. None was repeated on real processes, and none has a fence of a trusted store.

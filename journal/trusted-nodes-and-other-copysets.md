---
kind: bug
area: recovery
status: current
---
# Trusted nodes advised erasing the intact nodes of other copysets

**Found by** an independent check by a model, on ten real processes in two copysets.

**How it showed.** Three nodes were trusted on old copies, and the other copyset then started with its data. The trusted nodes logged "refused a peer that has writes whose loss trust-disks accepted;
start it with an empty data directory" about those nodes, which had the only copies of four shards. The runbook said the same of all missing nodes once every shard had a leader. `status` and its page had no such advice.

**Cause.** Nodes that share no shard also connect, and so have sightings of each other. A sighting shows that the trusted disk is old, and nothing about the peer's data.

**Fix.** The message says to keep the peer's directory. The runbook starts a node empty only if all its shards were trusted and have leaders.

**What remains.** The refusal lasts. Requests and transactions between the copysets work, but a drain that moved replicas to a trusted node stalled until that node was rebuilt. Accepting a peer that shares no shard was
not built: it would become a [witness](witness-returns-with-abandoned-disk.md), and if it crashed before it stored a new sighting, its old one would condemn the only copy of the later writes. The trusted store would first
have to record the boots that it excuses. `test/repro/trusted_disks_block_moves.py` shows the stall.

## A copyset that returns with `992f56b7`

It serves its own shards, which the runbook had denied. 48 callers sent transfers, each of two puts, while the copies were taken and until all nodes were killed. The other copyset ran
the previous release for at least 12 s after `trust-disks`, and then this one. `resume --end-parts` and an export followed.

| Copies | Other copyset | Parts listed | Whole transfers | With one side |
|---|---|---|---|---|
| Lack no acknowledged write | Previous release first, two runs | 4, 2 | 529, 612 | 0, 0 |
| Lack over 1.5 s of writes | Previous release first, two runs | 3, 2 | 778, 755 | 159, 391 |
| The same | This release | 8 | 808 | 210 |

Pending parts on the previous release waited, and were listed after its upgrade. All but one of the transfers with one side had been acknowledged, and [reconciliation](../docs/operate/reconcile.md) has to repair them with either release.
One that was acknowledged before the copies were taken was incomplete, in a run that listed one of the incomplete transfers. Whether those are the same was not checked.

## The refusal now ends

The paragraph "What remains" no longer holds. A trusted store asks a refused peer for its replicas. If the two share no shard, or only replicas that are
consistent, it stores the peer as a witness together with the boot that it excuses. The script's drain then ends in 1 s, and a simulation has replaced it.

| Option, judged without building it | Why not |
|---|---|
| Excuse the position in memory | The peer can present it again as a witness, which condemns the store |
| Never make such a peer a witness | A later rollback would go unnoticed, which had already lost writes once |
| Mark the boot IDs after a trust, to tell the lost positions from later ones | It shows which positions were announced, but not whether the peer has an abandoned replica |

**Wrong guess.** Copysets seemed to share nothing. With three replicas the metadata group has five voters in both, and the documented rebuild then had no
order that kept every majority. The controller now replaces the replica of a trusted store that refuses its shard's leader. The first version then refused the
new learner's peers for sharing that shard, so a learner, or two replicas that have caught up in one term, count as consistent.

A node with an abandoned replica stays refused until an operator drains or empties it, because it has the only copies of the lost writes.

**Cost.** One status call per refused handshake, and 8 more bytes per witness.

**Tests.** `TestTrustDisks_LetsShardsMoveBetweenTrustedAndIntactNodes` and `TestTrustDisks_ReplacesOldReplicasOfShardsThatIntactNodesLead`. Both fail without the fix.

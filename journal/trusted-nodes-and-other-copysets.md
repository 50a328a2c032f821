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

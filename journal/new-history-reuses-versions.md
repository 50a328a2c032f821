---
kind: bug
area: recovery
status: current
---
# `trust-disks` and `restore` reused versions, and a backup took a lost replica

**Found by** independent checks by models.

| How it showed | Cause |
|---|---|
| After a lossy `trust-disks`, version 2 named two values, and a stale compare-and-set succeeded. Holds whose capture was lost refunded themselves | The command raised only the term |
| A backup passed `--check` with the lost records in place of acknowledged ones | The node with the abandoned log had the same history number and a sufficient index |
| After a restore, an append got lower digits than an acknowledged one | A restore added the backup's age to its counter, but an import or another restore since had added more |

**Fix.** The three commands share `kv.BeginHistory` and `kv.SkipIssuedVersions`. The import of an export uses the latter too.

The counter is *set* to the time, at 1,024 versions per microsecond, instead of raised by it. A sum depends on the events in the copy's own past, so an older
copy can end below a newer one. The factor puts the time above all that earlier releases have issued, and lets it outrun every shard's writes.
A counter that is already ahead of the clock still rises by 2^40 plus the time.

`trust-disks` copies no data, so it cannot install a state. The trusted replica chooses a term in a new *epoch*, which is also the time, and every replica begins
the history when it applies that epoch's first entry. A node that stores a snapshot also compares its terms with the position's, which covers format version 5.

| Option for `trust-disks` | Why not |
|---|---|
| Run `recover` on the running majority | It copies every shard after a mere reboot, and five replicas would refuse writes with three voters |
| The first leader after a gap in the terms logs an effect | A crash between its empty entry and that effect hides the gap from the next leader. A field for the last gap would suspend every cluster at its upgrade that had ever used the command |
| Keep the history number, so that valid cursors continue | A snapshot from before the command can be ahead of the archive's log, and on the lost branch. Each reader would need a rule of its own |

A later check by a model found that a missing node, when it returned with its data, proved the trusted disks to be old. They then became `damaged`, with all writes
since. A trusted store now records the peers that were connected, and only refuses any other one with such a proof. Ignoring the proof was rejected, because it may
also be of a later rollback. A refused peer completes no handshake, so it counts toward no majority.

That list first never grew, which a third check showed to be a regression: after one harmless `trust-disks`, a store ignored every peer that had been missing, for good. A later old disk was never
rebuilt, and two of them voted and lost writes. Each peer now joins the list with its next connection. A fourth check showed that this connection must be verified: a peer that had seen a later store of the
node first presented that sighting, joined the list, and then condemned the trusted store. Its newer topology still revokes such former stores' replicas, so they need `recover`, which keeps their writes. A rollback to a copy from between the trust and that connection is still only refused by that peer.

**Cost.** Format version 6. No node can tell a harmless `trust-disks` from a lossy one, so each one needs `resume`, ends the feed's cursors, and makes an archive copy
those shards again. Afterwards a term takes 9 bytes in each entry instead of 4. After any of the three commands, a version takes 9 bytes instead of 6 to 8.

**Limits.** An import of versions above the time puts the counter ahead of it, and a copy from before that import cannot know of it. Three later fixes have their
own entries: [disks of format version 5](trusted-disks-of-format-5.md), [a witness's other disk](witness-returns-with-abandoned-disk.md) and [recent exports](export-counter-ahead-of-time.md).

**Tests.** `TestTrustDisks_BeginsAHistoryAsARecoveryDoes`, `TestSkipIssuedVersions_ExceedsTheVersionsOfAllEarlierHistories` and
`TestWriteSnapshot_RefusesAReplicaWithAnotherTermAtThePosition`.

---
kind: bug
area: backup
status: current
---
# An import skipped the lines that a recovery had lost

**Found by** an independent check by a model, on real processes of 504bdeb.

**How it showed.** A majority failed during an import, and `recover` used a lagging survivor. The repeated import resumed, and exited with 0 while 262,144 of 1,000,000 records were missing.

**Cause.** The checkpoint was tied only to the cluster ID, which a recovery keeps. An import that waits out the outage within its timeout had the same mistake, without any checkpoint.

**Fix.** A recovery raises the topology version by a gap that no other change makes. The checkpoint stores that version, and the command compares it when it resumes and after its last write.
`recover` now raises the version also if it fences no store, as when it replaces damaged replicas with a backup.

**Rejected.** Starting again by itself would overwrite the keys that clients have changed since, so the operator must choose `--restart`.

**Cost.** An import fetches the routing once more. It also fails after a recovery that has lost none of its lines.

**Regression.** The last check first asked only `--endpoints`, so a complete import failed if those had stopped, as a check by a model showed. It now also asks the nodes of the first routing.

**`trust-disks` had the same bug,** as a further independent check by a model showed: 134,464 of 200,000 records after a resume, and 115,169 after one run, both with exit status 0.
It raises no topology version. The put of a version counter, which precedes each shard's first line, now returns the epoch of the leader's term. The checkpoint keeps it with a key
of that shard, and each run repeats those puts before its first line and after its last.

| Option | Why not |
|---|---|
| `trust-disks` raises the topology version | It could be interrupted between the shard and the topology, and the controller takes such a gap for a recovery that supersedes its plan |
| Read the history numbers from the status | That needs an administrator's certificate |
| Return the history number | A node of format 5 returns 0, so an upgrade during an import into a recovered cluster would look like a loss. The epoch is 0 in both |

That costs one write per shard at the end of a run, and one at the start of a resumed one. Throughput was not measured. The import also fails after a `trust-disks` that has lost nothing.
The checkpoint of the command of format 5 has no epochs, and an independent check by a model resumed one with no record left: exit status 0, with its line lost.
Such a run now asks all shards first (`TestImport_ChecksAllShardsForACheckpointWithoutEpochs`). With a certificate for some prefixes, it has keys only for the shards of the remaining lines.
By reading, no other user of the gap has the mistake: backups, exports and feeds compare history numbers and terms, an erasure is state of its shard,
a session is lost together with its write, and `bench` and the controller ask about a TTL delay and a plan that only `recover` changes.

**The command of format 5** compares only routing versions, so it did not notice `trust-disks`. The routing version is now the topology version plus 2^16 times a trust number. A node raises that number, and sends it
to all nodes, before it trusts a data shard. It spreads like the format version, so it needs no controller and leaves the topology version alone, which were the objections above. This also covers the shards for which a
resumed import has no key. The epochs stay, because a node that was cut off has the number only after its next query. If the trusted clocks are behind an earlier `trust-disks` that the copies lack, the number does not rise.
It costs a `trust-disks` up to one response timeout while a node is silent. `TestExternalImport_OfThePreviousReleaseNoticesTrustDisks` replaces the script.

| Option for that command | Why not |
|---|---|
| The controller raises the number when it sees an epoch | An import that has waited for the shard can end first, and shard 0 may have no leader |
| Refuse its writes in a shard with an epoch | It sends none to a shard whose lines were all written |

**Tests.** `TestImport_NeitherSucceedsNorResumesAcrossTrustDisks`, `TestImport_NeitherSucceedsNorResumesAcrossARecovery` and `TestImport_SucceedsAfterItsOnlyEndpointHasStopped`.

---
kind: measurement
area: testing
status: current
---
# The promises after the bug round

This is an independent check by a model, which did not write the code, of commit `41e4b368`. It found no lost write and no wrong answer in 358,000 recorded requests.
The runs were short, about 15 minutes of load in all, so rare failures can remain.

## Method

Unchanged binaries ran as separate processes on four cores of a busy machine, with small memory and log budgets. The checkers are not in the repository.

- **The recorder** sends transfers, holds, captures, counters, compare-and-sets, reads, repeats, resolves and erasures through Go, Python (threads and asyncio),
  Node, Java, gRPC, HTTP and the command; resolves and erasures only through HTTP. It compares every outcome with the feed, and the feed with an export and with the other consumers.
- **The search** sends random transactions, scans and erasures on small groups of keys through Go and gRPC, and looks for a strictly serializable order of each group.
  It requires the exact failure, so `condition_failed` does not pass for `overflow`. A ledger beside it checks counters, holds and the age of `stale` reads.

A power loss shuts down a node's own ext4 volume without a flush, and removes its boot marker. Damage is flipped bits in a node's files. Links are cut by firewall rules.
An overload is `onelog bench` at 150,000 writes/s for 6 s, beside the recorder's clients.

## Runs

| Checker | Nodes, replicas | Faults | Requests |
|---|---|---|---|
| Recorder | 5, 5; TLS, archive | 17: kills of one node and of a majority, SIGTERM, power loss on two and on all nodes, a pause, cut links, lost responses, damaged tables and logs, an empty disk, an overload, a killed archiver, paused storage | 26,650 |
| Recorder | 5, 3; TLS, archive | In turn: a rebuild, add, drain, remove, two rebuilds, a kill | 49,321 |
| Recorder | 6, 3 | 13: paused copysets, overloads, a kill, power loss on all nodes, a partition, packet loss, resets, lost responses, paused and killed clients | 26,707 |
| Recorder | 5, 5; TLS, archive | 3 overloads | 10,295 |
| Search | 5, 5; TLS, feed | 23: kills, power loss, pauses, frozen disks, cut links, packet loss, resets, damaged tables, an empty disk | 90,416 |
| Search | 6, 3 | 15: empty, rolled-back and full disks, drains and their cancellation, `set-replicas`, damaged tables, power loss, isolation, a kill | 86,733 |
| Search | 10, 5 | 3 paused copysets, beside 8,000 transfers/s | 42,667 |
| Search | 5, 5 | 3 pairs of faults on a minority | 25,353 |

All passed. The search found an order for 2,196 groups, and reached its limit on one, which is undecided. The ledger checked 23,960 `stale` reads, and 13,490 captures near their hold's expiry.
Two more runs are discarded: their SeaweedFS servers shared socket files, a mistake of the harness, so their archives stopped. The first two rows repeat them.

## Promises

The numbers 1 to 14 are those of the [guarantees](../docs/concepts/guarantees.md), whose limits apply.

| Promise | How it was checked |
|---|---|
| 1. An acknowledged write survives crashes, power loss on all nodes, repairs and moves | Both checkers, after each of those. That it is on a majority at its acknowledgement is not observed directly |
| 2. Operations are linearizable, also `follower` reads, and take effect exactly once | The search. The recorder: versions follow real time, and each applied write is in the feed once |
| 3. A restarted replica serves no old read. A `stale` read is at most 10 s old | Both checkers, through restarts and cut links |
| 4. A shard without a majority refuses, and never answers wrongly | Both checkers, with a majority killed or paused |
| 4. Faults of a minority stop writes for at most 5 s | Three pairs of a crash loop, a pause, a kill and one-way cuts: at most 0.2 s without a write. Slow links: not checked |
| 5. A replica rejoins within 30 s | In the recorder, `status --check` passed within 3 s of the restart after each power loss. Long uptimes and large stores: not checked |
| 6. An empty or old disk neither votes nor answers, and is rebuilt | No wrong answer after emptied and rolled-back directories. Votes are not observed |
| 7. Appends are batched across shards without delay | Not checked |
| 8. A shard that cannot flush pins no other | Not checked |
| 9. A snapshot stalls no other shard | Not checked |
| 10. Transactions are atomic and strictly serializable. A decline reports one instant | The search. The recorder: the total is constant in every read of all accounts |
| 10. A failed shard delays only its own and held keys | Seen only as the other copyset's throughput during a pause |
| 11. The feed has each committed change once and in order, cuts are real states, and cursors survive restarts, rebuilds and moves | All consumers have the same changes, the total holds at every cut, and the final state equals an export. Also from a snapshot |
| 12. A restore yields a state that the cluster had | Three archives on SeaweedFS, restored on three nodes with twice the shards, equal the feed. Eighteen earlier restore points have the total, whole transactions, and every transfer, put and increment acknowledged before their time |
| 13. `on_expiry` runs once, with the removal, and not early | The search and the ledger. Its bound of 2 s: not checked |
| 14. An erasure is atomic, and its values leave the files | The search, and the recorder at every cut. With a `purge-interval` of 10 s, 87 files had some of 680 erased markers at first, and none had a value 30 s later. Manifests kept some keys, as documented |
| The Raft log is the only write-ahead log. 250,000 writes/s and 6 TB on 45 nodes | Not checked |
| "Not applied" changed nothing, and "unknown" is all or nothing | Both checkers, for every call |
| A repeat returns the first result. `resolve` returns it or cancels the write | Both checkers. The recorder repeats through another interface, and 900 repeats after the restores changed nothing. The end of a retention: not checked |
| Versions only grow. Conditions, bounds, `not_integer`, `overflow`, omitted results, the order of appends | The search |
| A scan is ordered and atomic per page | The search, in both directions. Paging: not checked |
| The libraries retry without applying twice, and a call ends by its timeout | The recorder, with lost responses, resets and paused clients, and a margin of 3 s. Forks and cancellation: not checked |
| An overload causes refusals, and no wrong answer | The recorder. Goodput, latencies, memory and elections: not checked |
| Damaged tables and logs are repaired from peers, and `inspect` and `verify` report truly | `inspect` failed all four times that it ran on damaged files, no client got a wrong value, and `verify` passed after every run. Damage on a majority: not checked |
| The loss of the cluster loses at most 5 s of an archive | Partly: see the finds |
| The cluster serves through add, drain, remove and rebuilds in turn | The recorder, beside an archive and five feeds. The drain took 305 s, the documented wait for readers |
| TLS, and certificates for one prefix | Four runs had TLS, three with such certificates. Denials, revocation and renewal: not checked |
| Wrong wall clocks, zones, `recover`, `trust-disks`, import, upgrades, encryption and pruning of backups, size limits, monitoring, deployment | Not checked |

## The checkers can fail

| Checker | Corruption of a passing record | Detected |
|---|---|---|
| Recorder | One each: an applied write as refused, a declined one as applied, an old linearizable read, an old `stale` read, a wrong balance, a wrong expected version, a late return, a lost and a repeated change of a feed, and a missing record in the export, the restored cluster and a restore point | 12 of 12 |
| Search | In about every tenth group: a wrong value (219), a write moved behind the last read (186), `overflow` as `condition_failed` (28), and a write in the feed that no client sent (70) | 503 of 503 |
| Ledger | An unrecorded increment of a counter and of a balance, at `ff579889` | 2 of 2 |

## Finds

No violation repeated. Two leads:

- **Restore points were 9.2 s apart during one overload.** Two clusters, the archiver and the storage shared four cores, at a load average of about 220.
  It did not recur in three overloads of one such cluster. With separate cores and a directory as the location, the newest restore point was at most 3.1 s old
  in three overloads. CPU starvation is the likely cause, and is not proven.
- **An earlier report that a loaded cluster did not recover after SIGSTOP and SIGCONT of a whole copyset did not repeat,** and stays unexplained.
  There were 5 such pauses at `41e4b368` and 21 at `ff579889`, of 1 to 25 s, with up to 40,000 offered writes/s, which was an overload.
  `status --check` passed within 7.6 s after each. In the 21 pauses with probes, every shard took a write within 1 s of SIGCONT.

## Upgrades and earlier formats

Another independent check by a model, of the same commit, found no violation.

- Four rolling upgrades from `992f56b7` had 74,157 applied requests of old and new clients, open holds, an unfinished import, feeds and an archive. Two had TLS. While the versions were mixed, nodes were rebuilt, drained and rolled back.
  All 8 restores of the archives and all 10 of the backups matched.
- The binary of each of the five released formats wrote a data directory, a backup and an export. All 17,120 records of each directory, and all 15,859 of each backup and export, had their values, versions and expiry times.
- The README's first steps worked on a fresh clone.

Against a running cluster of `9b471f3`, which cannot be mixed with this release, the headline of `status` says that the nodes are down. Its lines per node give the true reason. That is not fixed.

## The gate

Its first run failed two new tests.

- `TestSubmit_RepeatsLockedCallsAtABoundedRate` had a data race on a variable of its own.
- `TestExternalExpectedFailure_MetadataGroupBeginsAnEpochAfterARestartDuringTrustDisks` killed a trusted replica directly after `trust-disks`. It sets its marker only in a tick after it has caught up, so it waits again,
  which is the safe side. That happened in 21 of 48 runs on busy cores. I first made the test wait only for the catch-up, and an independent check by a model saw that fail in 1 of 145 runs.
  No status field shows the marker, so the test now also waits for 2 s. It then passed 96 of 96.

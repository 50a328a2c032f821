---
kind: check
area: testing
status: current
---
# A check of all promises, through every client

An independent check by a model that had written none of the product. Earlier checks threw their scripts away, and none used the three libraries' feeds or
power loss with transactions. This one is [`TestPromises`](../docs/internals/testing.md#check-all-promises), which reuses the history checker and the drivers of `test/conformance`.

**Result.** No run lost a write or gave a wrong answer. A directed test found one miss of promise 10's availability, which is fixed.

## Runs

All processes of a run shared four cores of a busy host. A run has twelve faults in about six minutes, and 14 shards.

| Commit | Nodes, replicas | History calls | Payments | Applied transfers of the flood | Slowest rejoin | Violations |
|---|---|---|---|---|---|---|
| `c8084187` | 7, 5 | 57,836 | 26,956 | 493,545 | 9.5 s | 0 |
| `bd34b30b` | 6, 3 | 60,555 | 26,671 | 389,015 | 7.2 s | 0 |
| `daf970d7` | 7, 5 | 52,914 | 24,826 | 472,381 | 5.1 s | 0 |
| `675517f2`, seven faults, race detector | 6, 3 | 8,528 | 2,308 | 18,829 | 10.5 s | 0 |
| `b08729a3` | 5, 5 | 51,924 | 24,085 | 298,041 | 9.8 s | 0 |
| After `8780305b` | 7, 5 | 50,434 | 23,493 | 410,099 | 3.3 s | 0 |
| **`876f3973`, the final code** | 7, 5 | 52,243 | 23,649 | 374,077 | 10.4 s | 0 |
| **`876f3973`** | 6, 3 | 54,754 | 25,063 | 302,166 | 6.0 s | 0 |

The first of the final runs checked this:

| Promise | Evidence |
|---|---|
| 1, 2 | 16,875 acknowledged payments were present, and 4,513 refused or declined ones absent. 41,322 calls were linearizable, 8,720 repeats equal, and 177,281 direct reads current |
| 3 | 133,115 stale reads had the writes before their node's restart |
| 4, 6 | None of 24,696 calls without a majority succeeded, and none of 19,817 that needed an empty or old disk |
| 5 | Every node was ready within 10.4 s of each fault's end |
| 7 | 3.8 entries per sync, with one writer per shard |
| 8 | Beside a held flush, the log reached its budget of 96 MiB and no more. Other shards waited at most 0.3 s |
| 9 | No shard waited over 0.15 s in a rebuild of 6 s |
| 10, 13 | 48,403 calls were strictly serializable, and 1,907 holds ended once. Shards with a majority waited at most 0.1 s, and 0.5 s in the other run |
| 11, 12 | 21 feeds ended in the final state. Their 1,054 cuts, and 29 backups, exports, restore points and restored states, were states of the cluster |

The overloaded counters were within their bounds in every run: 512 each, read from an export, which cannot fail for a single key.
So the [269 counters](check-of-direct-calls-and-credits.md) did not recur.

## The checks can fail

Each full run ends by altering its record in 30 ways, and requires a violation of the matching rule. That failed twice. One alteration had hit a final read that the
audit does not use. And with five nodes no shard outlasts another, so that rule had checked nothing: the test now needs more nodes than replicas.
Servers with injected bugs gave this:

| Mutation | Result |
|---|---|
| `read_without_confirmation` | 147 answers of a minority |
| `feed_cut_has_half_a_transaction`, `export_ignores_decisions` | 8 and 5 half transactions |
| `no_idempotency_deduplication` | A repeat executed again in the restored cluster |
| `new_home_forgets_decisions` | The restored cluster differed from the export of its restore point |
| `vote_from_old_disk` | A shard never had a leader again |
| `read_before_catch_up` | Not detected, because a stale read also needs a refresh. With that removed too: 103 reads from before a restart, and 55 over 10 s old |
| `vote_from_empty_disk` | Not detected. It keeps its state in the process, so it only acts in the simulation |
| `batch_acknowledged_before_sync` | **Not detected.** The loop device keeps the log's direct writes, so only the simulation shows a missing sync of the log |

## Attempts on single changes

| Change | Attempt | Result |
|---|---|---|
| Refusal of stalled requests | Six nodes, three replicas, two nodes killed. One Go client sends 6,000 transfers/s with a failed shard, and 500 writes/s to healthy ones | Held while only participants had failed. With failed homes, the client relayed those calls through a healthy node, where they took the connection's memory: **no healthy write for up to 5 s**, in 3 of 3 runs. After `8780305b`, 500/s and at most 119 ms in 2 of 2 |
| Purge of foreign results | 13 ways in which a value can reach another shard, each three times. Once idle, and twice with a rebuild and restarts, the second time on the final code | No file had a value after 150 s, which a session takes. Once a key stayed in a manifest, as documented |
| End marker of an archive | Two writers, paused in turn, with pruning. Then the last segment, the marker or the newest manifest is deleted | The first two are reported. Without the manifest, the last restore point is still reached |
| Reused memory of steps, responses and feed batches | Read, and a run with the race detector | No defect |

Python's `transact` takes no consistency, so its reads of several keys are always linearizable.

## Edits of fault tests

Those up to `88d012fa` are in [two](review-of-fault-tests-and-seams.md) [reviews](check-of-statements-and-cuts.md). For the later ones, the method was to read each hunk that removes a line
from an older test, and each that removes an assertion or a duration from a newer one. The deleted tests of the router's probes and limiters were judged by their names.

| Edit | Verdict |
|---|---|
| 32 tests deleted or renamed | Accepted. Most tested the router's probes, limiters and replay, the shard's limiter, the trial of one leader, the order of imported holds, or the transfer in two steps, which are all gone. The simulation still bounds the failover of a leader that only answers pings |
| The relay past a cut link to the leader: 850 to 1,100 ms | **Looser,** because the client is [slower there](small-client.md) |
| Attempts during a search for the leader: 4 to 100, and two smaller bounds | Accepted. They now include what were probes |
| `handlers_test`: no refusal up to 60 ms instead of 15, and refusals from 100 ms instead of 60 | **Looser,** as the product is. No case covers 25 to 60 ms while refusals go on |
| The erasure simulation runs one seed instead of four | **Narrower,** without a stated reason. Seeds 2 to 7 pass, so it hid no failure |
| The feed's simulation needs no cut during its faults, and may wait longer for its first change | Accepted. It now checks the balances before and after them |
| The script `cut_link_blocks_rejoin` is deleted | Accepted. A simulation replaces it, and the script now passes in 2.2 s |
| The setup of `expiry_bucket_keeps_disks_full` | Accepted. It fails as expected, and passes with `--control`, so the new idempotency records are not the cause |
| The status page's full disks may be two of three, and a put is repeated until it is refused | Accepted. The verdict is required again afterwards |
| The random faults wait for a transfer if they have allowed none | Accepted. That affects only seeds that had no audit, and the fixed seeds require transfers during faults |
| The prune and manifest tests of the archive, the feed's catch-up, the search of files after erasures | Stricter |
| Cuts, holds, restores, reservations, the engine's model, revocation, `chaos` | As strict or stricter |

## Not checked

Latency, and so the second half of promise 7. TLS, damaged data, `recover`, object storage and fleet changes. Only the Go client floods the cluster.
The data is about 100 MB, so the times of promises 5 and 9 say nothing about real sizes. The test has limits in real time, and did not run under `tools/stall`.

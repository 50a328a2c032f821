---
kind: decision
area: transactions
status: current
---
# Steps travel in batches between workers, and a hot shard gets a leader of its own

## Problem

`transfer-hot` reached 54,000 to 75,000 of 100,000 transfers a second. Each step was a call of a router and a request of a server. A pair of nodes had
four connections for them, each served by other threads at both ends, and about 1,900 messages a second in each direction, by the intervals. At 40,000 transfers a second, a leader with
3,300 transfers of its own used 0.7 cores, and the hot one 1.25, of which a third were system calls.

## Roofline

A *pair* is the home's work for one transfer and the participant's for another: three tasks, two calls, two responses and four effects.
The hot shard has 25,000 pairs a second at the goal, and each of nine leaders 8,300 more. Evaluation and application alone take
2.2 µs for the participant with warm caches. Nine peers need nine messages per round, at about 10 µs each on loopback.

## Options

| Option | Verdict |
|---|---|
| Hand the router's work to another goroutine | Not built. It frees a sixth of the worker, but keeps all messages and wakeups |
| One request with many steps | Not built. Its response would wait for the slowest step, which may be at a lock for 0.8 s |
| The peer transport | Not built. Its peers are also sources of cluster time, of old-disk evidence and of health reports |
| Connections of their own, without a router | Not built. It would repeat the search for a leader, the relay around a cut link and the memory of large results |
| Connections of their own for small steps to a known leader, and the router for the rest | Chosen |
| A commit in one round | Not built. It needs a fourth entry, and fencing in the recovery, the feed and the restore |
| One record for many commits on a counter | Not built. Commits are under a tenth of the hot worker, and the feed needs a record per transfer |

## Measurements

45 nodes and 1,500 shards on 32 vCPUs. Every run verified that money is conserved. Each figure is one run, because the quiet host was scarce.
The first table is from a host with much other work, so only its CPU times count.

| `transfer-hot`, 40,000 a second | Server µs per transfer | Cores of the hot leader | Cores of another leader |
|---|---|---|---|
| A routed call per step | 317 | 1.0 | 0.57-0.75 |
| Direct calls | 235 | 0.66 | 0.41-0.53 |

| Version, on a quiet host | Load | Transfers/s | p50 | p99 |
|---|---|---|---|---|
| Direct calls, fewer allocations, calls first in a backlog, and isolation | 100,000 offered | 100,000 | 11.4 | 21.8 |
| The same run before the isolation, by the second | 100,000 offered | 100,000 | | 29-81 |
| The same version | 8,192 in flight | 140,000 | 18 | 226 |
| The same version | `transfer`, 16,384 in flight | 214,000 | 43 | 367 |
| Earlier isolation, a pause of 50 instead of 100 µs per message, and 200 µs under a backlog | 100,000 offered | 100,000 | 7.9 | 15.6 |
| The same version | 8,192 in flight | 159,000 | 17 | 209 |

[Paced batches](paced-batches.md) have replaced these pauses. The two versions ran on different hosts, and the second has other changes to the log and the evaluation too. So only direct calls and the isolation have a gain of their own.
With 10 to 20% of the CPU time stolen, the hot worker is saturated at 100,000, and the p99 is 41 to 514 ms.

| Variant | Result |
|---|---|
| The client's socket on another loop than the worker's | 161,000 instead of 159,000 at saturation. Not taken |
| 8 instead of 4 ms between the batches of lazy followers | A p50 of 10.1 and a p99 of 25. Not taken |
| Pauses of 30 and 150 µs per message, and 1 instead of 2 ms between a stream's batches | Inconclusive, because the host's CPU time was stolen in those runs |
| Five levels of prefetches for each voted transaction, commit `20989b29` | The handling of frames took 1.39 times as long as the start of tasks, against 1.12 to 1.25 without. Removed |

At saturation the hot worker needs 24 µs per pair: 7 for the votes and the second evaluation, 5 for prepares, commits and first evaluations, 3 for the application,
3 for system calls and 2 for the client's requests. No function has more than 4%, and their hottest instructions are loads that miss the cache.

## The hot shard's leader

Spreading a copyset multiplies the pairs of leaders. Moving one shard adds one leader, and takes from the hot worker a quarter of its pairs, which are the ones with cold caches.
A placement that is concentrated and pinned says so. The first version took 11 to 16 s, because the rates came from the regular polls with replicas, and the transfer was
spaced like those of a whole copyset. In one run it fell into the measured time, with two seconds at a p99 of 220 ms.

Copysets were also spread and concentrated again at the start of a load, in three of eight runs. The probable cause is a sample that includes the idle time before,
in which the machine does not look shared. Such a sample now spreads no load of calls, and none of ten later runs was spread.

## Wrong guesses

- That the garbage collector or the ticks cause the tail. A collection takes under 1 ms of assists every 1.5 s, and a tick 0.4 ms.
- That prefetches would help here although they had not for [other requests](cpu-per-request.md), because a transaction waits for milliseconds between its evaluations. A frame has about three votes, so few loads overlap.

## Open

With the default of 65,536 requests in flight, a few waited until their timeout of 10 s while the median was 16 ms. On ten nodes 0.1% did so too.
The node had refused many for overload, which the client then repeats. The cause of their long wait is not known.

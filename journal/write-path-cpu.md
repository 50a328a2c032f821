---
kind: measurement
area: performance
status: current
---
# Where the write path's CPU goes

`group-commit.md` has the method and its noise. Figures are single runs of `payments` at 45 nodes unless stated.

## Roofline

At 250,000 writes/s, 32 cores allow 128 µs per write, for five replicas and the load generator. Staying under a p99 of 10 ms
needs cycles of about 2 ms, so 22,000 per second over 45 nodes, and idle cores for them to start on time.

| Part | Estimate beforehand | Measured | Cores at 250,000/s |
|---|---|---|---|
| Workers: Raft, evaluation, five applies | 25 µs per write | 43 µs | 11 |
| Flushes, engine reads, gRPC | 10 µs per write | 13 µs | 3 |
| Load generator and client | 2 µs per request | 8-12 µs | 3 |
| A cycle: one sync, four frames out and in, client messages, wakeups | 180 µs | 530-830 µs | 12-18 |
| Syncs | 25,000/s available | 22,000/s needed | |

That is 29 to 35 cores with nothing idle, so **this design cannot hold a p99 of 10 ms at 250,000 writes/s with 45 processes on
this host**. The cycles stretch instead. The estimates were too low for two reasons. Code and data are cold in every cycle,
because 45 processes share the caches: the same Raft calls cost three times what a loop measures. And wakeups are slow in this
virtual machine: interrupts and context switches alone were over 20% of the samples at 100,000 writes/s. The 5-node shape has
a ninth of the cycles and reaches 22 µs per write.

## Profile at 200,000 writes/s, before the changes below

| Share | Stage |
|---|---|
| 21% | Raft library: `Step` 11%, `Ready` 9%; its allocations are most of `malloc`'s 11% |
| 12% | Replica and worker bookkeeping |
| 11% | Go scheduler, including `sysmon` 4% |
| 10% | Peer sockets |
| 8% each | Applying entries; the log's write and sync |
| 7% | Page faults of a growing heap |
| 4-6% each | gRPC, flushes, engine reads, evaluation |

## Changes

| Change | By itself | Decision |
|---|---|---|
| Huge pages for the heap | 245,000 → 279,000 writes/s; 91 → 81 µs | Taken. The kernel was in `madvise` mode, and Go gives no advice |
| Hold output during a sync | 279,000 → 314,000; half the frames | Taken: `group-commit.md` |
| Report acknowledgements to the library only when they complete a majority; process a follower while its state is cached; members in one array | 324,000 → about 400,000, but with twice the requests in flight, so the gain is overstated | Taken |
| Pause in proportion to the cycle | About 400,000 → 443,000; at 8 ms, 522,000 → 586,000 | Taken for shared hosts |
| Client: no wakeup or loop under a shared mutex | 443,000 → 522,000; at 5 nodes 516,000 → 865,000 | Taken |
| Key filter consulted by the worker, so a new token needs no read job | Not measured alone | Taken: it removes a handoff from a quarter of the writes |
| Profile-guided optimization | 522,296 against 522,539 | Not taken. The cost is cache misses, not calls |

**The largest gain was found last, and was not in the server.** Saturation did not change between 100,000 and 400,000 permitted
requests in flight, and by Little's law only 20,000 were. A block profile showed the callers waiting for the hottest shard's
mutex, held by a caller that was waking the sender's thread. With few requests in flight, entries held one write each, so the
servers looked slow. Four clients instead of one (516,000 → 652,000 at 5 nodes) confirmed it before the fix.

A first comparison showed profile-guided optimization 19% ahead. Its control run had waited for the host ten times as long.

## Attempts at the latency target

`28feaef` has the two experiments that needed code. One run of 3 s each on 45 nodes, as p50 / p99 in ms:

| Variant | 25,000/s | 100,000/s | 250,000/s |
|---|---|---|---|
| Default for a shared host | 5.9 / 13 | 9.5 / 26 | 17 / 42 |
| Workers write to the sockets themselves, 3 threads, no pause | 5.4 / 11 | 10.0 / 21 | 16 / 50 |
| One node leads all shards of its copyset, no pause | 4.6 / 8.3 | 6.2 / 23 | 11 / 43 |
| The same with two workers, a 2 ms pause and spare syncs | 6.7 / 14 | 8.5 / 19 | 13 / 30 |
| Both experiments, 2 threads, spare syncs | 3.9 / 19 | 5.9 / 26 | 11 / 46 |

None approaches 10 ms at 250,000/s. One leader node saves a third of the median, but it would need five times the cache on a real
fleet, and its failure would move 167 leaderships instead of 33. Neither is kept.

On a busier host, at 25,000 writes/s, where the servers used 19 to 20 cores:

| Guess | Test | Result |
|---|---|---|
| Handoffs between threads are the cost | One thread per node | 18.3 cores |
| Migrations lose the TLB and the L2 cache | Each node pinned to 2 cores, or five nodes to 3 | 16.9 and 16.4 cores, the same latency |
| An idle vCPU is slow to wake | A spinning loop at idle priority on every core | 17.6 cores, the same latency, and worse at higher rates |

The cost is spread out. With one leader node per copyset, 18 cores were: log writer 3.5, scheduler and `sysmon` 4.2, peer sockets 3.2,
workers 5.1, gRPC 1.1. There were 490,000 context switches per second, and each finds its data outside the cache (`steady-followers.md`).
An event loop with its own `epoll` and asynchronous disk writes might save 6 of those cores. It would bypass `net.Conn`, TLS and the
simulation, and still miss the target, so it was not built.

Over five minutes with 10 million accounts, compaction takes 16% of the CPU and engine reads 11%. Both are absent from short runs, and
they are why the p99 at 250,000/s is 166 ms there and 44 ms in a run of seconds.

## An unloaded write

A sync takes 137 µs and a loopback round trip 100 µs, so the target is 0.5 ms. Three alternating runs on 5 nodes with one shard:

| Variant | p50, ms |
|---|---|
| Default | 1.03, 0.97, 1.00 |
| Workers write to the sockets themselves | 0.99, 0.94, 0.98 |
| 2 threads | 0.97, 1.05, 0.99 |
| Both, with 1 thread | 0.84, 0.92, 0.92 |

Removing the handoffs between threads saves a tenth, so they are not the gap. The write crosses five processes, which spend 2.7 ms of CPU on it
in all, and the client 0.55 ms: the floor is measured in a loop that stays warm and awake. With 1,500 shards the p50 is 4 to 17% higher. There
are also 17% more frames, probably because each write leaves a shard that must then announce its commit.

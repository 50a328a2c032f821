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

## Not built

| Idea | Expected from the profile | Why not |
|---|---|---|
| Followers bypass the Raft library while appends match | 12% | A second implementation of log matching |
| A Raft implementation without allocations | 20% | Not enough to reach the latency target, and it gives up a library that is proven |
| One thread per node with its own `epoll` and asynchronous disk writes | 25% at low rates | It bypasses `net.Conn`, so TLS and the simulation would need another path |
| All leaders of a copyset on one node | 60% fewer frames | It helps only when the nodes share a host, and unbalances a real fleet |

Together the first three might bring p99 at 250,000 writes/s to about 15 ms. That is a guess.

---
kind: measurement
area: performance
status: current
---
# What bounds `services` on one host before its disk does

## Method

45 nodes on 32 AMD EPYC vCPUs, 250,000 writes/s offered, seconds 3 to 9 of a new cluster, which precede [the disk's limit](slow-shared-disk.md). One run each, in this order. "Running" and "waiting" are
the mean numbers of threads on a core and in a run queue, from `/proc/PID/task/TID/schedstat`.

| Variant | Thousands of writes/s | p50 / p99, ms | Server µs per write | Client µs per request | Running, waiting | Idle, stolen cores |
|---|---|---|---|---|---|---|
| Unchanged | 231 | 61 / 204 | 78 | 19.8 | | 6.0, 1.9 |
| A: flushes at the normal priority | 240 | 51 / 729 | 77 | 21.8 | 27.7, 53 | 5.2, 0.3 |
| A, B: replies before the cycle's evaluation, and two workers | 237 | 127 / 856 | 87 | 15.3 | 27.6, 101 | 4.6, 2.3 |
| A, B, eager batches every 2 ms, lazy ones every 10, polls every 1 ms | 246 | 34 / 256 | 75 | 21.9 | 27.5, 48 | 5.4, 0.1 |
| A, B, C: `runtime.goyield` for `Gosched`, D: 10 loops in the generator for 16, and `--cpus 4` | 248 | 30 / 122 | 79 | 19.5 | 27.4, 37 | 5.0, 0.1 |
| A to D, batches every 3 and 12 ms, polls every 2, applies after 64 | 250 | 28 / 100 | 76 | 19.7 | 27.6, 37 | 5.4, 0.1 |

**The host runs 27.5 threads and leaves 5 cores idle while 37 to 101 threads wait.** The cause was not identified. The kernel's command line has `sched_vcpu_pack=15`. So the load has 110 µs per write, and takes all of them.

The latency rises until batches are large enough for the work to fit. One copyset of that load on a busy Intel host cost its servers 82-84 µs per write at a p50 of 13 ms, 72 at 31 ms and 64 at 57 ms, and 102 at 2.2 ms.
A p99 of 20 ms therefore needs about a quarter less CPU in servers and clients together, or that many more cores.

## Each change by itself

That copyset, with two builds at the same time. None was kept.

| Change | p50 / p99 without, ms | With | CPU without and with, µs |
|---|---|---|---|
| A | 22 / 96, 11 / 39 | 20 / 71, 13 / 82 | Server 77 and 75, 74 and 73 |
| B | 31 / 128, 76 / 344 | 35 / 175, 121 / 565 | Server 72 and 73, 66 and 64 |
| C, which needs `go:linkname`, and can starve the global run queue | 13.5 / 86, 57 / 187 | 12.3 / 87, 49 / 170 | Server 82 and 84, 64 and 61 |
| The sweeps of 2,000 clients on a common grid of 5 ms, and of 10 | 26 / 114, 25 / 196 | 19 / 99, 36 / 145 | Client 34.8 and 33.5, 35.6 and 35.6 |
| Edge-triggered `epoll`, in runs that overlapped only in part | 9.0 / 54 | 5.7 / 27 | Server 73 and 74 |

**Wrong guess:** that BBR, this host's default, paced the connections. They were limited by the application, with windows of 18 segments.

## Where the CPU goes

One profile of that copyset at a p50 of 10 ms, in µs per write.

| Part | µs | Of these |
|---|---|---|
| Leader, 54 | 17 for client sockets | 10 to send, 3 to receive, 2 in `epoll_wait` |
| | 7 to decode and admit | 2 to allocate |
| | 9 to evaluate, 5 to commit, 2 to queue replies | No function above 0.7 |
| | 4 for peers and the log, 5 for tables | |
| Four followers, 37 | 17 in their workers | 5 to apply, 4 for the log, 3 to receive, 2.4 to accept |
| | 12 to flush | 3 to build blocks, 1.6 to sort, 1.2 to fill the record cache |
| | 3 in the scheduler | |

Three items of that profile were removed, and not timed alone: 0.8 µs for the followers' reads of `/proc/stat`, most of 0.9 for a log maintainer that woke at every 256 KiB of a fill that wrote nothing, and 0.15 for one copy of the log's records.
The leader's worker also did a sixth of the work for client sockets instead of a twenty-fifth, presumably because connections that arrived together all passed its limit of 16. They are now attached one at a time.

| Further change | By itself, in a microbenchmark | Calculated, per write |
|---|---|---|
| A radix pass before the comparisons that sort a memtable | 186-203 → 120-134 ns per key | 0.7 µs |
| `protowire.ConsumeVarint` for a record's header | 31-38 → 26-28 ns | 0.2 µs |

**All of these together were not measurable.** `b51752ea` and `0ad780bc`, which also has other changes, took 78 and 76, 79 and 80, and 82 and 83 µs per write in three pairs.

## The median of `payments`

One copyset at 27,800 writes/s from one client, in builds that ran at the same time. Each figure is a p50, in ms.

| Builds | Runs |
|---|---|
| `9b471f3` against this release | 2.4 / 2.6, 1.3 / 1.4, 1.3 / 1.4 and 2.2 / 2.5, with 22-31 against 15-20 µs per request in the client |
| A growing log is always filled with zeros, [only for small frames](zero-fill.md), or not for the rest of a segment after one large mean | 5.6 / 5.4 / 5.5, 1.6 / 1.7 / 1.7 and 2.0 / 2.1 / 2.2 |

So the skipped fill may explain 0.1 ms of the rise, until the log has wrapped. The rest was not traced. The third variant was meant to save the maintainer's wakeups, and was withdrawn: the maintainer now wakes 16 times per segment.

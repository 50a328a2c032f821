---
kind: decision
area: performance
status: current
---
# The event loop, and the tail that remains

Figures are single runs on 45 nodes at 250,000 writes/s, as p50 / p99 in ms. `2de53b0` and `b390c81` have the variants behind environment variables.

## Sockets

A worker reads its sockets through `epoll`, and any goroutine writes to them without blocking. The loop replaces the calls at the *bottom*
of a connection, so TLS, the connection limits and the fault injector run above it unchanged. Other connections get two goroutines, which is
what the simulation uses.

`epoll_wait` as a raw system call gave nothing (8.4 / 19 and 6.0 / 14, against 8.8 / 20 and 6.7 / 14), and would hold a processor. It stays a normal
call. The loop yields every 5 ms, because the runtime's monitor otherwise takes its processor and then polls for a millisecond.

## The log

I first kept the writer goroutine, and guessed that its handoffs were cheap. A trace showed 200,000 switches per second between busy threads:
50,000 of the runtime's monitor, 52,000 of the scheduler, and 45,000 of the writer. A wakeup costs over 10 µs in this virtual machine.

| Log writes, two alternating runs | p50 / p99 | Server cores |
|---|---|---|
| Goroutine | 8.0 / 35, 9.3 / 21 | 16.7, 16.2 |
| **Linux AIO from the loop** | 8.8 / 20, 6.7 / 14 | 14.0, 14.0 |

`io_uring` was not tried, because container runtimes refuse it by default. `io_submit` can block on a frozen journal, so a node whose loop is stuck
for a second disconnects. Rollovers and large batches still go to the goroutine.

## Background work

Runs of 15 s with 10 million accounts. The first has the hot shard's larger quota and the populated heap, and each other one adds only its own change.

| Variant | p50 / p99 | Decision |
|---|---|---|
| Baseline | 5.0 / 12.2 | |
| Flushes and compactions under `SCHED_IDLE` | 4.9 / 9.6 | Taken as a niceness of 10. The p99.9 of cold reads rose from 10 to 28 ms, probably behind locks of idle threads |
| The loop on its own thread, with a time slice of 0.3 ms | 5.1 / 10.6 | Not taken: it needs the raw system call |
| Client batches of a sixteenth of the requests in flight, not a quarter | 4.5 / 10.1, one more core | An eighth, which was not measured alone |
| Without populating the heap | 5.7 / 22, on a busy host | Populating stays. Faults of huge pages were 5% of a leader's samples |
| Two workers per node | 12.6 / 30, against 9.2 / 36, on a busy host | Not taken |

With a fixed quota of 30 requests per cycle, the hottest shard fell behind whenever cycles lengthened: on a busy host the p99.9 of the queue was 360 to 450 ms, and
requests were refused. It now also gets what the other shards took in that cycle. Garbage collection was a wrong guess: a leader collects every
3.3 s for 8 ms, with almost no assists. Compactions pause for up to 15 times their work, less as level 0 deepens. That was not measured alone.

## Leaders

A leader's loop is busy for 55 to 65% of the time at this load. When the host stole 10 to 14% of the CPU, it passed 90%, every copyset spread, and
the p99 stayed at 40 to 120 ms for the rest of the run: spread leaders need more CPU, and the rate that had saturated was recorded too low. The threshold is now 97%.
That has a price. Saturated leaders spread late or not at all, which is the probable reason why 5 nodes saturate at 628,000 writes/s instead of 811,000.
The busy share is a poor signal. Requests that wait for the loop would be a better one.

## What remains

With 1 million accounts the p99 is 8.4 to 10.8 ms. With 10 million, five minutes give 5.6 / 135, and about 10 to 25 between the spikes.

| Part, in a quiet run of 15 s | p50 | p99 |
|---|---|---|
| Generator's delay | 0.3 | 1.3 |
| Wait for the loop | 0.1 | 0.6 |
| Cold read, for a sixth of the writes | 0.6 | 2.7 |
| Commit, of which one sync is 1.2 and 3.4 | 3.1 | 6.9 |
| Client batching, sockets and callbacks, by difference | about 1.2 | |

Two things grew with time: cold reads, which the [record cache](record-cache.md) has removed, and spikes that come from [the disk](table-writes.md).

## Several workers

On 5 nodes with three workers each, the new path saturated below release 1.0.0. The worker with the client's connection was fully busy, the others 70%, and the hottest
shard collected all requests in flight. One run each, of 3 to 5 s:

| Variant | `payments`, writes/s | `read-heavy`, reads/s | `authorize`, writes/s |
|---|---|---|---|
| Release 1.0.0 | 742,000 | 1,372,000 | 69,000 |
| Unchanged | 605,000 | 1,473,000 | 47,000 |
| Separate loops for clients | 798,000 | 1,877,000 | 60,000 |
| About 128 KiB more per cycle for a hot shard | 790,000 | 1,778,000 | 64,000 |
| **Both** | 1,001,000 | 2,001,000 | 67,000 |
| Both, and a separate loop for peers | 895,000 | 1,770,000 | 65,000 |
| Both, with four workers | 692,000 | 1,485,000 | 61,000 |

The quota is now 128 KiB for every shard. A saturated shard can therefore lengthen its worker's cycle by about a millisecond, whose cost for other shards was not measured.

## Light load

At 27,800 writes/s on 5 nodes the p50 is 2.0 to 2.4 ms, against the floor's 0.9. I expected handoffs between workers, but one worker gave the same. So did a window of two or
three batches, a raw `epoll_wait`, and a client that never batches: all were within 2.0 to 2.4 ms. The means were 0.36 ms for a sync, 1.47 for a commit, and 0.1 in the queue.
A trace shows why a commit takes four syncs' time. A round trip is about 0.75 ms. An entry first waits for the batch before it, or with a larger window for the follower's
write before it, and then for the slower of two followers. Release 1.0.0 takes the faster two of four, for 1.2 ms and four times the CPU.

Reads had the latency of writes, because their confirmation waited for the same sync. While the machine is under 40% busy it now takes messages of its own: the read p50 fell
from 2.3 to 1.4 ms. Judging by the loop's busy share failed, because small batches keep a loop over a third busy even at this load.

## Idle

45 idle nodes used 5.0 cores, against 0.8 in release 1.0.0 on the same day. Each heartbeat woke a loop from a blocking `epoll_wait`, after which the runtime's monitor polled for
milliseconds. A loop whose waits average over 5 ms now waits in the runtime's poller: 2.1 cores when one wait counted for at most 20 ms, and 0.9 with 100 ms. With the lower cap, the
short waits after each heartbeat probably kept ending that mode.

## Light load, again

Eager batches for all four followers, a window of 64 batches, and both together were tried against the default and release 1.0.0. Five clusters took turns for seven runs
of 1.2 s each, at 27,800 writes/s with three workers per node, on 12 cores of a busy host. The medians of the p50 were 2.3 ms for the default, for eager followers and for the
window, 2.5 ms for both, and 2.6 ms for the release. Runs of one variant differed by about a millisecond, so this shows no gain and cannot exclude one. Nothing was changed.

After the changes in `large-values.md` and `scans.md`, three runs alternated with release 1.0.0, on 5 nodes with three workers each and 12 cores of a busy host. The
ranges overlap, so none of the three loads is shown to be faster or slower. The 2 ms target for the p99 of the light load is missed.

| Load | Now | Release 1.0.0 |
|---|---|---|
| 27,800 writes/s: write p50, ms | 2.0, 2.5, 2.6 | 2.5, 2.3, 3.5 |
| The same: write p99, ms | 5.2, 5.3, 16 | 6.7, 12, 11 |
| `scan`, thousands per second | 96, 117, 124 | 117, 93, 104 |
| `authorize`, thousands per second | 67, 58, 51 | 66, 62, 44 |

## One hot key

`hot-key` was 12% slower than in release 1.0.0. I suspected the leader's worker, but a write spent only 2.4 of its 11.5 ms in the node, and the released client was hardly faster against the same
servers. The client's stream took the shard's mutex for each response, against 16 callers. It now takes it once for up to 64. In three alternating runs of 2 s on a busy host, that gave 385,000 to 429,000
writes/s, against 310,000 to 346,000 before and 308,000 to 369,000 in the release.

## Each millisecond of a write

One write in 64 carried the clock readings of the generator, the client and the leader, which share a host. The run had 10 million accounts at `f8abbcc`, and lasted for 300 s after 100 s of warm-up.
Its p50 was 4.4 ms and its p99 15.4. The columns are means, in ms, over the writes near that percentile. The last is the median over single seconds, of their slowest 2%.

| Part | p50 | p99 | A typical second's tail |
|---|---|---|---|
| The generator's sleep | 0.3 | 0.5 | 0.5 |
| The client's batch | 0.3 | 0.5 | 0.5 |
| Socket, until the leader's loop reads it | 0.2 | 0.8 | 0.8 |
| Queue and table reads | 0.1 | 0.3 | 0.2 |
| Commit | 3.0 | 12.6 | 5.7 |
| Reply, until the client has read it | 0.4 | 1.1 | 0.9 |
| Callback | 0.1 | 0.2 | 0.1 |

The p99 of the median second was 8.6 ms. Of all writes 2.6% took over 10 ms: 2.1% at moments when four or more of the nine leaders were slow together, 0.4% when fewer were, and 0.06% near a leader's garbage
collection. So the shared disk or host sets the p99, and a leader's own work no longer does.

Variants alternated every second in three such runs. The figures are the median second's p50 / p99.

| Variant | First run | Second | Third |
|---|---|---|---|
| Unchanged | 4.9 / 10.9 | 4.8 / 12.6 | 4.3 / 8.6 |
| A second batch after half a round trip | 4.9 / 10.0 | 5.2 / 11.5 | 4.5 / 8.8 |
| Client batches of 1/32 of the requests in flight | 4.7 / 11.4 | | 4.2 / 8.8 |
| Lazy followers every 16 ms | 4.5 / 11.2 | 5.0 / 14.1 | |
| The last two together | 4.4 / 11.4 | 4.5 / 12.0 | 4.1 / 9.8 |
| No lazy followers | 5.0 / 11.0 | | |
| A second batch only after 6 ms | 4.9 / 11.0 | | |

None lowers both, so none was kept.

## Light load, on a quiet machine

The earlier comparisons could not resolve 0.2 ms. These are three alternating runs of 4 s on an otherwise idle machine, with 5 nodes of three workers at 27,800 writes/s. The switches are
`bench/engines/patches/light-load-switches.patch`, for `6a90b8d`. Device bytes are those of all five replicas, and include the zero fill of the new logs.

| Variant | p50, ms | p99, ms | Server cores | Device bytes per write |
|---|---|---|---|---|
| Release 1.0.0 | 1.74-1.94 | 3.0-3.9 | 13.1-13.4 | 3,548-4,264 |
| Unchanged | 2.24-2.45 | 4.0-4.4 | 4.4 | 3,673-3,869 |
| One worker | 2.11-2.27 | 4.1-4.8 | 3.2-3.4 | 3,576-3,774 |
| A window of 2 batches | 2.16-2.25 | 3.9-4.1 | 4.6-4.8 | 4,169-4,300 |
| A window of 4 | 2.11-2.17 | 3.9-4.0 | 4.7-4.9 | 4,267-4,313 |
| The same, but only for batches of at least 4 records | 2.06-2.11 | 3.7-4.0 | 4.5-4.6 | 4,076-4,145 |
| No lazy followers | 2.38-2.51 | 4.0-4.4 | 5.1-8.1 | 3,547-3,671 |
| The leader's write is not delayed | 2.17-2.33 | 4.0 | 4.3-4.4 | 3,760-3,973 |
| A client that does not batch | 2.10-2.30 | 3.8-4.4 | 4.4-4.5 | 3,212-3,976 |
| A window of 4, no delay and no batching | 2.01-2.10 | 3.9-4.0 | 4.7-5.0 | 4,293-4,352 |
| One worker, a window of 4 and no batching | 1.94-1.99 | 4.2-4.6 | 3.5-3.6 | 3,790-3,912 |

**I had blamed the window of 1, and it explains only 0.2 of the 0.5 ms.** No variant reaches the release, and each window adds syncs, which would cost more padding where round trips are longer. None was kept.
On machines with 8 cores, where the release is short of CPU, its p50 was about three times that of one worker. There, polling for 200 µs before a wait gained up to 0.4 ms, for another core.

Profile-guided optimization gained nothing: with both builds running at the same time, four saturated runs took 20.8 to 22.3 µs per write with it, and 19.3 to 22.3 without. The profile is flat, and its
largest items are cache misses: 5% in the memtable's lookup, and about 6% at the first byte of an entry that a follower applies.

---
kind: measurement
area: performance
status: current
---
# `services` on one host is bound by memory latency

## Result

The target of 250,000 writes/s at a p99 of 20 ms on one host [needs a quarter less CPU](services-on-one-host.md). **The changes below saved 2%, and the target is missed.**

## Method

One copyset with 300 clients at 27,800 writes/s, confined with its generator to 4 of 32 AMD EPYC vCPUs. That is a little more than its share of the full host. Four variants ran at the same time
on separate cores, which rotated. Rows that name the Intel host are pairs of runs at a load average of 35 to 100.

| Four runs | Server µs per write | p50, ms | p99, ms |
|---|---|---|---|
| `8b6b79d2` | 84.7, 83.4, 85.0, 85.2 | 9.7-11.8 | 30-36 |
| `df8ec2fa` | 83.1, 82.0, 84.6, 83.1 | 8.2-10.4 | 27-34 |

On 45 nodes, seconds 3 to 9 of a new cluster, the old commit gave 183,000 writes/s at 87 µs and the new one 181,000 at 101. That is one run each, with 6 and 2 cores stolen. The new one ran first, on
a new machine, where [the first use of memory is slow](cpu-per-request.md#the-collapse), so the pair compares nothing.

## What stands in the way

| µs per write, in a profile of the new commit | Sockets and waits | Requests | Replication and log | Applying | Tables | Runtime and others | Total |
|---|---|---|---|---|---|---|---|
| Leader | 17 | 18 | 5 | 3 | 3 | 5 | 51 |
| Four followers | 2 | | 8 | 5 | 11 | 7 | 33 |
| Generator | 17 | 12 | | | | 5 | 34 |

- **Memory.** On the Intel host a dependent load takes 47 ns within 4 MiB, and 190 ns from 16 MiB on, with huge pages in the guest. Of the leader's 41 µs outside the kernel there, the hottest line has 0.8, and the
  hottest 90 have 13.6. Most of those are the first access to an object.
- **Sockets.** 34 of the 118 µs are for 1.36 requests and responses, each in a TCP segment of its own. A connection has a request every 8 ms, so combining them costs more than the latency target allows.
- **Idle cores.** In the full runs each of the 32 vCPUs was idle for 8 to 30% of the time, so none is reserved. The copyset also left a sixth of its four idle, at a p50 of 10 ms. The cause is still unknown.
  Separately, admission refused half of the load beside idle cores while syncs were slow, which has since been changed.
- **The disk** of that host [bounds the load at 90,000 writes/s](slow-shared-disk.md) after ten seconds.

## Each change by itself

| Change | Gain | Decision |
|---|---|---|
| A tick visits each replica once, with prefetches. It searches the log's index only if a segment is old enough, and asks the engine about damage only after some | `handleTick` 14.4 → 5.6 µs per write with 667 shards per node, on the Intel host | Taken |
| A peer's frame is assembled in its final buffer | One or two copies fewer, which were 0.8 µs in a profile. Not timed alone | Taken |
| The engine finds a shard in an array of prefixes | The search was 0.35 µs in a profile. Not timed alone | Taken |
| An insertion sort and prefetches for a memtable's small groups | 442-480 → 361-406 ns per write and replica, in three pairs of a microbenchmark | Taken |
| Up to seven levels of prefetches for sockets, tasks, commits and replies, commit `6fdfca4f` | The leader 50.7 → 50.7 µs, and the generator 34.2 → 33.9. They cost the leader 2.1 µs, and saved as much | Removed |
| Huge pages for the code, commit `a7c9bce5` | 83.3, 83.5, 83.9 and 83.8 against the second row above. A private copy of the code had gained 1 to 3% in three pairs on the Intel host | Removed |
| Profile-guided optimization | 108.0 → 109.0, 104.0 → 102.9 and 114.2 → 112.2 on the Intel host, at half the rate. A build takes three times the CPU | Not taken |
| Unrolled varints in `wire.Decoder` | At most 2% of an application, in a microbenchmark | Not taken |
| Skipping the common prefix in the memtable's sort | None | Not taken |
| A pool for the leader's 4.5 KB per write | **Not built.** Allocation and collection are 4 µs of a leader, and a pooled object would be as cold, because it returns from another core after milliseconds | |

The prefetches were switched on and off every 73 ms within one run, and the profile was divided by its timestamps. That resolves 0.3 µs on a host where two runs differ by 10%.

**Wrong guess,** for the second time: that prefetches would overlap the leader's misses. A prefetch took as long as the miss that it replaced. Page walks in a virtual machine are the probable cause; it has no
counters that could show it. They help in a tick, which names a replica's 20 lines at once.

## 6,000 shards

One copyset with `payments` at 11,100 writes/s on 8 vCPUs, with 167 and with 667 shards. That is a ninth of 1,500 and 6,000 shards at 100,000 writes/s.

| Added server CPU per write | Four runs on the idle EPYC host | One on the busy Intel host |
|---|---|---|
| Before | 9.3, 5.9, 9.5, 9.9% | 21%, against the new commit with 167 shards |
| After | 7.9, 4.7, 6.1, 11.2% | 16% |

So the target of 10% is met in three of four runs with idle cores, as it was before in that shape, and missed on a busy host. The rest is in the remaining ticks, and in applying and table reads, which find a shard's state colder.
Two attempts with 45 nodes were void, because the generator was starved at a load average of 200.

---
kind: measurement
area: performance
status: current
---
# Thirty minutes of the main job

## Problem

The target for `payments` at 250,000 writes/s on 45 nodes, over 30 minutes, is a p99 of 10 ms, a p99.9 of 25 ms and 350 device bytes per replica write.
One run of `c8084187` on an idle host with 32 vCPUs missed all three:

    CGO_ENABLED=0 bench/timeline.py 60 --nodes 45 --shards 1500 --keys 10000000 --rate 250000 --warmup 60s --duration 30m

| Writes/s | Errors | p50 / p99 / p99.9, ms | The floor's p99, ms | CPU µs per write | Device bytes per replica write | Disk, GB |
|---|---|---|---|---|---|---|
| 250,000, verified | 0 | 2.73 / 14.5 / 131 | 3.9 | 55.6 | 372 | 58 |

The median second had a p99 of 5 to 9 ms in 29 of 31 minutes. In minutes 13 and 19 it had 14 to 16 ms while fewer syncs completed, and single seconds reached 553 ms.
The run was not traced. Its file system was ext4 without a journal, mounted with `discard`.

**The cause of those two minutes is not established, and the run was not repeated.** Other work kept the host at a load of 35 to 90 during everything below, so it uses counters, except for one probe on an idle host.

## One copyset, traced

Five nodes with the fleet's settings ran a ninth of that load for 22 minutes, and logged each table, rewrite, removal, new segment and garbage collection.

| Guess | Finding |
|---|---|
| Segments are removed | None was, after the start. None was created after 90 s |
| All nodes compact at once | Compactions wrote 34 MB in all. Flushes and rewrites wrote 530 to 800 MB in each minute |
| Garbage collection | The leader's live heap stayed at 300 to 340 MB, with a collection every 4 s |
| Key filters are rebuilt at once | From minute 7 on, the leader read 2 to 8 MB/s, without a peak at either minute |
| The scrub | It starts after an hour |
| **Tables are removed at once** | None for 7 minutes, and then waves, with files of up to 8.5 MB |

| Minute | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Removed MB | 30 | 96 | 236 | 149 | 201 | **297** | 149 | 64 | 36 | 113 | **250** | 92 | 8 |

The peaks seemed to name the cause. **But they coincide with peaks of the leader's sync rate, which followed the host's other work.** More syncs pad more, so flushes come sooner, and their tables are
presumably shorter than the pooled files. A single node with the same load removed at most 34 MB per minute, and most in minutes 8 to 11. So the match of the minutes may be chance.

## What a removal costs

In a block trace, a discard of 15 MiB stopped all other requests of the device for 9 to 13 ms. When 45 threads each removed 8 MiB, a concurrent sync took up to 105 and 123 ms.

A probe on an idle host had 45 threads, each with a synchronous direct write of 8 KiB every 2 ms, in open loop. It added 105 MB/s of tables in phases of 9 s. These are the ranges of six runs, in ms:

| Tables | p99 | p99.9 | Maximum |
|---|---|---|---|
| Overwrite files | 1.8-2.8 | 2.3-4.3 | 4-9 |
| Also extend or truncate them, by about 20 KiB | 1.7-3.0 | 2.3-4.2 | 4-7 |
| 45% go into new files | 2.3-4.8 | 3.4-9.5 | 5-14 |
| The same, and 49 MB/s are removed, as nine copysets would in such a wave | 2.5-4.6 | 3.7-7.4 | 6-11 |

**So a wave adds about 1 ms to the p99. It does not explain 14 ms, nor a stall of 553 ms.** The probe's logs had only 4 MiB, so it cannot show the [episodes of the host's writeback](table-writes.md#the-write-rate-and-not-only-new-blocks),
which a plain writer with logs of 256 MiB has met without OneLog. Those remain the best guess, and the run wrote 465 MB/s. The spike of [every 90 s](tail-spikes.md) has no named cause either: the trace shows no such period in intervals of 30 s.

## Options

Each row is one node at 27,800 writes/s for 20 minutes, all three at the same time. The bytes per write are of the last 12 minutes.

| Option | Freed MB, in all and in the worst minute | Removals and truncations | Reused share of table bytes | Expiry bytes per write |
|---|---|---|---|---|
| Unchanged | 120 and 34 | 206 | 75% | 22.3 |
| A: a table takes the pooled file of the nearest size, and truncates it if necessary | 126 and 13 | 1,687 | 77% | 22.5 |
| A, and B: rewrites from 5 MiB of expired records instead of 2.5 | 111 and 14 | 1,609 | 77% | 18.8 |

At a quarter of the scale, A had cut the freed bytes from 141 to 89 MB, so I expected it to end the discards. At full scale it only spreads them, and each costs the device about 0.1 ms.
It is `8e6715b2`, which `15eeb7db` reverts. B saves 1% of the device bytes for up to 2.5 MiB more per shard, and was not kept.

**Kept: an unused table is removed in steps of 1 MiB,** each with its pause. Rows A and B include that. Removing a file of 8 MB took a median of 7.2 ms (76 files), and a step takes 1.2 ms (37 steps).
A file of an earlier process may be a link to a live table, so it is never truncated. The effect on the fleet's p99 is not measured, and by the probe it is at most 1 ms.

## The device bytes

| Part of the 372 bytes | Bytes | Source |
|---|---|---|
| Log records | 166 | The traced copyset |
| Footers and frame headers | 11 | The same |
| Flushes | 55 | The same |
| Rewrites | 26 | The same |
| The log file's inode | 32-36 | See below |
| Padding, and the tables' metadata | About 80 | The remainder. It equals 850 syncs/s of 2,576 bytes each |

One thread overwrote a file with `RWF_DSYNC` and direct I/O for 6 s, 390 to 550 times per second, on a loop device:

| ext4 | Further blocks per second | With `lazytime` |
|---|---|---|
| Without a journal, as on the benchmark's host | 215 | 244 |
| With a journal, which is its default | 0.5 | 0 |

Without a journal, a data sync also writes the inode whenever its modification time has changed, which is once per tick of 4 ms. The [earlier guess](log-bytes.md#where-the-bytes-go) that `lazytime` avoids this was wrong, and I found no way for a process to avoid it.
**With a journal the run would come to about 340 bytes plus the commits of the tables' metadata. That is calculated. On this host the target is missed.**

`authorize` on one node wrote 2,252 bytes of records, 33 of footers, 2,238 of flushes and 42 of rewrites, for a mean value of 2,050. Its target of 4,800 leaves 235 for padding, which is 640 syncs/s at 7,000 writes/s.
The five nodes that wrote 4,858 had 281.

| Not built | Bytes of `payments`, calculated | Why |
|---|---|---|
| Lazy followers every 8 ms instead of 4 | 12 | They replace a late follower later, and the p99 is the required target |
| Footers without a location per record | Up to 10 | A new version of the log |
| Frames without parity | 16 | It restores a [damaged last frame](damaged-last-frame.md) |

## The backlog after a restart

The [node of 54 GB](steady-clusters.md#a-new-leader) had no replica, so the load queued while it was down. With 5.6 GB and a budget of 1 GiB, a node was down for 3.5 s, and then served 37,000 to 38,000 writes/s against 27,800 that arrived.
Requests waited for up to 6.1 s, and none failed. A larger node has more cold reads, and 1.3 GB of run filters to load, so its backlog presumably outlasted the timeout. That was not reproduced.
In a cluster such a node declines leadership until its filters are loaded.

## What stands in the way

Only a repetition on an idle host can name the cause. It needs `perf record -e block:block_rq_issue -e block:block_rq_complete` in the slow minutes, to tell whether the device got more work or served the same work more slowly,
and the counts of elections and leadership transfers, which were not kept. [Separate machines](where-the-time-goes.md) share no disk, and theirs was no limit.

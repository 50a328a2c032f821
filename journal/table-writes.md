---
kind: measurement
area: performance
status: current
---
# Why the p99 rises after the first minutes

## Problem

Five minutes at 250,000 writes/s had spikes of 100 to 500 ms about every 35 to 45 s. With the [record cache](record-cache.md), and the nodes' metrics sampled every 5 s,
the spikes were in the log's sync and nowhere else:

| 20 s of one run | Sync p99 / p99.9, ms | Commit p99, ms | Queue p99, ms | Device write wait, ms | Table writes, MB/s |
|---|---|---|---|---|---|
| Quiet | 5 / 10 | 12 | 0.8 | 0.4 | 173 |
| Spike | 59 / 298 | 411 | 17 | 3.9 | 142 |
| Spike | 77 / 126 | 194 | 4.6 | 1.7 | 180 |
| Spike before any compaction or deletion | 25 / 97 | 262 | 3.4 | 1.5 | 73 |

So neither the rate of table writes nor the discards explain them.

## Experiments without OneLog

A small program had 45 threads that each overwrote 16 KiB of a preallocated file every 3 ms, with direct I/O and `fdatasync`, as the logs do. It added other writes in phases.
The figures are the p99 of those syncs, per 2 or 3 s, in three runs on the benchmark's virtual machine.

| Other writes | p99, ms |
|---|---|
| None, for 80 s | 1 to 2 |
| None, just after 23 GB of new files | 6 to 7 for 14 s, and then 1 for 80 s |
| 200 MB/s that overwrite a file, with direct I/O, for 75 s | 1.7 to 2.2 |
| The same through the page cache | 4.2 to 5.3 while that cache grew, and then 1.7 to 2.1 |
| 200 MB/s of new files of 1 MiB | 4 to 6, and 13 to 50 for 30 s |
| The same, and old files are deleted | 2 to 4, and 15 to 33 for 10 s of every 40 |
| Those files renamed and overwritten, just after the new ones | 1 to 3, with two periods of 15 to 40 |
| 75 MB/s of new files of 232 KiB, 1.1 MiB and 8 MiB | 1.5 to 1.9, 3.2 to 6.7, and 3.3 to 13 |
| 75 MB/s of new files of 232 KiB, with direct I/O or synced in groups of five | 1.5 to 4.4 in one phase each, and 5.7 to 8.9 in the other |

**Writing new blocks slows every sync on this virtual disk, in episodes that continue after the writes have stopped.** Overwriting does not. The likely cause is the allocation
in the host's sparse backing store, which a guest cannot observe. The floor only overwrites, so it never pays this. A store that keeps 250,000 writes per second has to grow.

**Wrong guesses:** the discards, because the first spikes came with them. And a limit of dirty data on the host, which fitted the period at two write rates: overwriting
23 GB then caused no spike.

## Tried in OneLog, without a gain

These variants alternated every 4 s within one run, so that they shared the host's noise. The figures are the medians of the seconds' p50 / p99, in ms, of 12 to 16 seconds each.
The first run had 10 million accounts, and lost up to 5 cores to other tenants. The second had 1 million.

| Variant | First run | Second run |
|---|---|---|
| Unchanged | 11.0 / 22 | 5.1 / 14 |
| A: background threads with a time slice of 10 ms, so that others preempt them | 12.2 / 32 | |
| Background threads under `SCHED_IDLE` | 11.2 / 44 | |
| A, and all other threads with 4 ms, so that the kernel's workers preempt them | 8.1 / 25 | 4.9 / 14 |
| A, and B: the leader's sync and both eager streams start together | 8.1 / 22 | |
| A, and C: lazy followers every 12 ms | 8.0 / 21 | |
| A, B and C | 9.4 / 23 | 4.6 / 14 |
| A, and a loop that never yields | 8.7 / 22 | |

The differences are within the noise, so none was kept.

## The write rate, and not only new blocks

Three runs of `c180fe5` had a p99 of 190, 230 and 254 ms, with 41,000, 16,000 and 531,000 errors. The floor beside 140 MB/s of new files rose only from 6.8 to 16 ms, so most of that was OneLog's own
amplification. The next plan was to reuse the files of deleted tables. Before building it, the small program got logs of 256 MiB each, as the nodes have, which write 240 MB/s together.

| Logs | Other writes, 170 MB/s | Sync p99 / p99.9 in an episode, ms |
|---|---|---|
| 256 MiB | None | No episode in 80 s |
| 4 MiB | Overwrites, or new files | No episode in 80 s each |
| 256 MiB | New files | 11 / 18 to 29 / 59, every 36 s |
| 256 MiB | Overwrites | 9 / 26 to 14 / 30, every 36 to 40 s |

**So the conclusion above was half wrong, and reusing files seemed to gain little.** A [prototype](#reusing-table-files-in-onelog) later contradicted that estimate. A flush of this device takes 0.14 ms on average, so the host probably keeps the writes in its page cache, writes them back after
30 s, and meanwhile throttles the guest. New blocks make that worse. A diagnostic run with the tables in memory had one episode, 30 s after the zero fill of the logs, and then none for 150 s.

A throttled disk serves all writes in one queue, so the log waited behind the tables. Each row below is one run of about five minutes on a new cluster, with 5 s of warm-up, and adds to the row above.

| Change | p50 / p99 / p99.9, ms | Errors | Changes of leader |
|---|---|---|---|
| `c180fe5` | 5.6-7.5 / 190-254 / 463-1,516 | 16,000-531,000 | Up to 337 |
| The [limiter](overload-delay.md#a-slow-disk-is-no-overload) and the [leaders](slow-nodes.md) ignore a shared stall, and the zero fill is paced | 4.9 / 104 / 205 | 0 | 0 |
| Compactions, rewrites and flushes wait while the disk is congested. Other tenants took 5 to 9 cores in the first 80 s | 6.7 / 40 / 65 | 0 | 0 |
| `dev` has the production replay budget of 512 MiB, instead of 192 | 4.7 / 79 / 143 | 0 | 0 |
| The zero fill is skipped while the disk is congested | 4.7 / 30 / 61 | 0 | 0 |

The larger replay budget first made things worse, because the logs then grow for 85 s, and with their zero fill the nodes write 530 MB/s. After that the last run had no episode. In a separate pair of runs of 420 s on one
copyset, it cut a node's flushes from 735 to 635 MB, and its compactions from 516 MB to none. **That also means that five minutes no longer include compaction**, which starts after twelve flushes of about a minute each.

The one remaining episode lasts from 25 to 65 s, although the nodes then write only 290 to 360 MB/s. It follows the first writes to the 23 GB of new logs.

| Rejected on paper | Why |
|---|---|
| No zero fill at all | A sync into reserved blocks writes [three times the bytes](log-write-path.md#file-preparation), and a log also grows while a replica is down |
| Filling the whole log when a node is created | 23 GB before a dev cluster starts |
| A low I/O priority for tables | Only some of the kernel's schedulers know priorities, and NVMe devices usually have none |

## Reusing table files in OneLog

The reuse of files had been rejected from the small program alone, and the default run of five minutes does not compact. So a prototype was timed in OneLog, with a replay budget that compacts from about 80 s on.
It is `bench/engines/patches/reuse-table-files.patch`, for `87baa06`. **It is for benchmarks only: a node cannot restart**, because the tables' lengths are in memory.

- An obsolete table's file enters a pool of at most 512 MiB, once it has no other link and no open descriptor. The staged name of an ingested table counts as a link.
- A new table stays in memory until its sync, because its size selects the file: the smallest that fits and has at most four times its size, or else the next smaller one if that has half its size, or else a new one.
- The file is renamed and overwritten in pieces of 256 KiB, padded to 4 KiB, and never truncated. `Stat` reports the table's length.

**Direct I/O was not timed.** `TABLE_WRITES=direct` selects it, but it leaves each new table out of the page cache. On one copyset, from 120 to 280 s, the nodes then read 2.7 GB from the device while they wrote 3.4 GB of tables.
Through the page cache they read 10 MB, in a run with a token TTL of 45 s instead of 2 minutes. The small programs never read their files, so they hid that cost. The runs below write through the page cache.

    bench/run.sh --nodes 45 --shards 1500 --keys 10000000 --rate 250000 --warmup 120s --duration 140s -- --log-replay-budget 96MiB

The runs are in their order, on one virtual machine with 32 vCPUs. All were verified, and none had an error or an election. "Median second" is the median of the seconds' p99. "Reused" is the share of table bytes that overwrote
existing blocks. The stolen CPU time is that of the whole run, with its preload and warm-up. Each run flushed 79 MB/s, and rewrote 26 to 30 MB/s for expiry.

| Run | Version | p50 / p99 / p99.9, ms | Median second, ms | Seconds above 20 / 50 ms | Reused | Compaction, MB/s | Stolen CPU time, s |
|---|---|---|---|---|---|---|---|
| 1 | `87baa06` | 6.0 / 28.5 / 77 | 18.6 | 57 / 4 | | 74 | 134 |
| 2 | **Prototype** | 4.9 / 18.8 / 62 | 11.5 | 20 / 8 | 67% | 100 | 3 |
| 3 | `87baa06` | 7.1 / 36.6 / 65 | 20.4 | 74 / 7 | | 95 | 4 |
| 4 | **Prototype** | 4.9 / 12.7 / 21 | 11.6 | 6 / 0 | 68% | 104 | 3 |
| 5 | `87baa06` | 30 / 197 / 358 | 109 | 140 / 140 | | 85 | 2,345 |
| 6 | **Prototype** | 10.7 / 32.4 / 68 | 24.5 | 125 / 3 | 65% | 95 | 1,346 |

Runs 5 and 6 show the host, not the code. Run 1 was disturbed too: it was already slow before its first compaction. **That leaves one undisturbed run of the parent, between two of the prototype.** Each has its own control,
because almost no file is obsolete in the first minute. These are the ranges of the median second in intervals of 10 s:

| Run | Version | Seconds 0 to 60, ms | Seconds 120 to 260, ms |
|---|---|---|---|
| 1 | `87baa06` | 12.4-21.3 | 13.2-28.5 |
| 2 | **Prototype** | 7.5-15.6 | 8.3-20.2 |
| 3 | `87baa06` | 8.0-11.1 | 16.3-31.8 |
| 4 | **Prototype** | 7.4-12.8 | 9.2-16.7 |

So the versions start alike, and once files are freed the prototype has **a median second of 11.5 instead of 20 ms, and a p99 of 13 to 19 instead of 37 ms**, although it compacts slightly more. Both figures are below those of every run
of the parent. The p99.9 is not clearly better: run 2 still had stalls. The servers use the same CPU time, 69 to 70 µs per write. Device bytes per write rise by 8%, from 1,963 to 2,120-2,132, with 17,600 instead of 13,600 log syncs per second.

The measurement has these limits:

- It does not separate the overwriting from the prototype's other effects: almost no discards, and a compaction's pauses that fall before its writes instead of between them.
- The small replay budget makes flushes about five times as frequent and as small as the default does, so it frees more files per second. The gain at the default is not measured, and neither is that on separate machines or on physical disks.
- A third of the table bytes still went into new blocks. The data was still growing, and a compaction's output is usually larger than each file that it frees.
- Even the best run misses the p99 of 10 ms.

A production version would need the following:

| Requirement | Why |
|---|---|
| Each table's length at `Open`, from the MANIFEST or from a checksummed trailer | Pebble compares the file's size with the MANIFEST, and finds the footer at the end of the file |
| A new format version, with reuse only after the upgrade is final | An older release takes a longer file for a damaged store |
| A durable rename before the first overwrite, and crash tests with stale content | A table's unwritten blocks then hold an old table's blocks, whose checksums are valid, so a lost write can go undetected |
| A bound on the age of pooled files and of stale bytes behind a table's end | Deleted and expired values, and erased replicas, would otherwise stay on the disk indefinitely |
| A pool that counts as free space, and is deleted when space is short | It must not cause a full disk |
| Selection of the file by an estimated size, or buffers that are charged to the memory budget | The prototype holds whole tables in memory, outside any budget |

**The earlier rejection was withdrawn, but this version was not adopted.** It about halved the p99 of a compacting cluster, but that rests on one undisturbed run of the parent,
and it would change the disk format. It is worth its code if the gain repeats in three undisturbed pairs at the default replay budget, which needs runs of 20 minutes. Those should include a variant that pools files and never reuses them,
because if avoiding the discards gives the gain, then paced deletion needs no new format.

## Reuse without a new format

Most of those requirements come from one choice: that a file may be longer than its table. So a table now takes only a file that is at most as long as itself, and extends it. Nothing stale remains, nothing is truncated, and the
file is an ordinary table. A table waits in memory only while the pool has a longer file, and all of them share 16 MiB. The code is `internal/storage/engine/pool.go`.

These runs have the command above with a duration of 120 s, on another virtual machine, in their order. All were verified, without an error or an election.

| Run | Version | p50 / p99 / p99.9, ms | Median second, ms | The same in the first minute | Reused | Compaction, bytes per write | Stolen CPU time, s |
|---|---|---|---|---|---|---|---|
| 1 | `50428c2` | 12.6 / 63 / 105 | 40.4 | 22.8 | | 303 | 396 |
| 2 | **Pool** | 7.5 / 160 / 303 | 22.7 | 14.1 | 68% | 204 | 13 |
| 3 | `50428c2` | 9.2 / 62 / 118 | 31.0 | 10.4 | | 278 | 11 |
| 4 | **Pool** | 6.6 / 32 / 60 | 19.1 | 8.5 | 67% | 216 | 2 |
| 5 | `50428c2` | 10.7 / 110 / 180 | 34.4 | 13.5 | | 318 | 6 |
| 6 | **Pool** | 6.6 / 42 / 74 | 19.3 | 8.5 | 65% | 250 | 3 |

Run 1 shows the host. **The median second fell from 31-34 to 19-23 ms, and the p50 from 9.2-10.7 to 6.6-7.5 ms, so the pool was adopted.** The whole run's p99 is not clearly better: run 2 had the worst stalls of all.
The pool's runs compacted a quarter less within the measured time, which I did not explain, and which may account for a part of the gain. They were also faster in the first minute, when few files are free.
The gain at the default replay budget, on separate machines and on physical disks is not measured. The prototype's 11.5 ms are from a faster machine, whose parent had 20, so the ratios are alike.

Three things went wrong or nearly did:

- **A file is now created later than Pebble believes.** Pebble skips its sync of the directory if another one has followed its call of `Create`, so a power loss could have left the MANIFEST with a missing table. A table now syncs the directory itself.
- **After a crash, an obsolete name can be a link to a live table,** because a rename between two directories is durable in one of them first. Pebble's deletion of that name at the start must not pool the file. The pool takes only files that its process wrote.
- **A node on a full disk could not start** in one simulation. The start copied the MANIFEST before it deleted the staged tables. It now deletes them first, and the pool syncs its removals. I made both changes together.

## Five minutes at the default budgets, before the pool

`docs/performance.md` has the later series, whose machine had far more stalls, for the floor too. The two series do not show whether the changes between them cost anything.

The runs below followed each other on one machine, and none had an error. Those of OneLog had 100 s of warm-up. The last column is the time for which the virtual CPUs waited for the host.

| 45 nodes at 250,000 writes/s | p50, ms | p99, ms | p99.9, ms | Server cores | Memory, GB | Stolen CPU time, s |
|---|---|---|---|---|---|---|
| The floor, 150 s | 3.3 | 6.4 | 8.4 | | | 2 |
| **OneLog** | 4.4 | 30 | 73 | 14 | 34 | 73 |
| Release 1.0.0 | 23 | 119 | 195 | 24 | 38 | 10 |
| **OneLog** | 4.2 | 13 | 37 | 14 | 34 | 6 |
| The floor, 150 s | 3.4 | 23 | 36 | | | 106 |
| **OneLog** | 5.4 | 28 | 42 | 14 | 34 | 1,474 |

The warm-up lets the new logs reach their size. One run with only 5 s of it had a p99 of 30 ms. These runs include flushes and expiry, but **little or no compaction**, which starts once a shard has flushed twelve times,
after about ten minutes. A longer run has not been measured. With a replay budget of 192 MiB, which compacts from the third minute, one run had a p99 of 40 ms.

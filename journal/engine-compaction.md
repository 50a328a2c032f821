---
kind: decision
area: storage
status: current
---
# Ingestion against conventional batches, and level sizing

## Problem

The first estimates of the engine's wear came from under 1 GB of data. Compaction at real size would dominate wear, and might cancel the gain of having no WAL. The target is 40% fewer device bytes than double logging.

## Method

`bench/engines` drives one node's share of the payments workload into one of three variants: 167 shards, Zipf 0.99 accounts, 192 MiB of memtables, a token TTL of 2 minutes at 27,800 writes per second of shard time, and a leader's fifth of the lookups.

    CGO_ENABLED=0 go run ./bench/engines -dir D -variant ingest
    CGO_ENABLED=0 go run ./bench/engines -dir D -variant ingest -accounts 65000000 -evict-page-cache -lookup-sampling 40 -warmup 200000000 -writes 160000000
    CGO_ENABLED=0 go run ./bench/engines -dir D -variant nowal -accounts 75000000 -evict-page-cache -lookup-sampling 8 -cache-size 1073741824 -level0-depth 8 -base-level-factor 1 -warmup 25000000 -writes 25000000

- The conventional variants write batches of 32 writes with an applied index per shard, and expire tokens through an index. Two things favor them: their WAL is never synced by a commit, so it has no padding, and their sweep does not check whether a token was overwritten.
- Figures are per replica write. "Device" is the kernel's count for the process. The Raft log is not in the benchmark; "with log" adds an assumed 230 bytes to every variant.
- Memory is limited by a small block cache and by evicting the tables from the page cache every 2 s, not by a cgroup.
- The machine was shared, at a load of 20 to 130 on 32 cores. Byte counts hardly depend on that, but CPU times are rough. They include about 0.6 µs of workload generation, and exclude lookups (`engine-lookups.md`).

## Results

These predate the smaller base level below, and the discarding of expired values (`expiry.md`). `double-logging.md` repeats the comparison on real clusters, where the gain is smaller.

Small size: 1.1 million accounts, about 700 MB of tables, three alternating runs. The conventional compaction figure varies because a run spans few compaction cycles.

| Variant | WAL | Flush | Compaction | Expiry | Device | With log | CPU µs |
|---|---|---|---|---|---|---|---|
| Ingestion | 0 | 42 | 0 | 36-37 | 78 | 308 | 1.7-2.1 |
| Batches, WAL on | 161 | 80 | 140-198 | included | 381-440 | 611-670 | 10.0-13.0 |
| Batches, WAL off | 0 | 80 | 93-201 | included | 186-281 | 416-511 | 10.3-12.5 |

At size, one run each, with each variant's best tuning:

| Variant | Tables, GB | WAL | Flush | Compaction | Expiry | Device | With log | CPU µs |
|---|---|---|---|---|---|---|---|---|
| Ingestion | 21.5 | 0 | 65 | 80 | 122 | about 270 | 500 | 4.0 |
| Batches, WAL on | 20.7 | 167 | 101 | 580 | included | 848 | 1,078 | 19.0 |
| Batches, WAL off | 20.6 | 0 | 98 | 536 | included | 638 | 868 | 19.8 |

The ingestion row sums the engine's counters over one whole cycle of rewrites, from write 157 million to 360 million. The program's own window, from 200 million on, gave 250 device bytes. The WAL-on run had 4 KiB blocks; with the other run's 16 KiB it would write about 805.

Ingestion is 50 to 54% below double logging at small size and 52 to 54% at 20 GB (real clusters gave less: `double-logging.md`). With the WAL merely off, the conventional engine is 19% below at that size. Nothing above 24 GB was measured.

With a long TTL (800 s, so that live tokens exceed the accounts; 1.7 GB of tables and 24 MiB of memtables), ingestion wrote 268 bytes and double logging 780.

CPU at size, from profiles, in µs per write:

| Variant | Memtable or batch commit | Flush | Compaction | Expiry |
|---|---|---|---|---|
| Ingestion | 0.3 | 0.7 | 0.6 | 1.0 |
| Batches, WAL on | 8.9 | 1.5 | 5.3 | included |

## Tuning

The large runs take 10 minutes each, so most settings were tried on a model of one eighth the size: 9 million accounts and 24 MiB of memtables. "Base" is the size of the level below 0, in memtable budgets.

| Variant | Size | Level 0 depth | Base | Rewrite at | Flush | Compaction | Expiry |
|---|---|---|---|---|---|---|---|
| Batches | Model | 8 | 16 | | 104 | 1,320 | |
| Batches | Model | 8 | 4 | | 104 | 507 | |
| Batches | Model | 8 | 1 | | 104 | 427 | |
| Batches | Model | 2 | 1 | | 104 | 486 | |
| Batches | 18 GB | 12 | 1 | | 98 | 830 | |
| Batches | 18 GB | 12 | 2 | | 99 | 833 | |
| Ingestion | Model | 8 | 32 | 15% | 72 | 111 | 179 |
| Ingestion | 21.5 GB | **12** | **32** | **20%** | 65 | 80 | 122 |

I did not find out why depth 12 is worse than 8 for batches. The last row changes the depth, the threshold and the block size together, so their separate gains at size are not measured.

The two engines need opposite settings. Pebble's flushes are small and span all shards, so batches need a small base level and many levels. Ingestion needs a base level large enough that Pebble never compacts it into the last: the expiry rewrite does that merge, and drops the expired records in the same pass. Compaction outputs end at shard boundaries, so that no shard's compaction copies its neighbor.

Small size, one change at a time, from 4 KiB blocks and MinLZ:

| Change | Device bytes | CPU µs | Decision |
|---|---|---|---|
| None | 103 | 2.9 | |
| No compression | 106 | 2.7 | Not taken. The benchmark's values are random, and real ones compress. |
| Zstandard | 94 | 5.9 | Not taken: 3% of the total with the log, for twice the CPU. |
| 16 KiB blocks | 102 | 2.9 | Taken: tables are 7% smaller and lookups cheaper. |

Table size stayed at 8 MiB.

## Capping the base level

A real cluster with 14.5 GB per node and a 2 GiB memory budget wrote 811 compaction bytes per write, ten times the benchmark's figure. The first explanation: the base level was 32 memtable budgets, 13 GB there, so Pebble kept no level between 0 and the last. But the replay budget, which the benchmark does not model, forces flushes long before such a memtable budget is used. Each small level 0 would therefore be merged into the whole shard.

A model of that node, with 2.3 GB of tables and 16 MiB of memtables, shows the effect:

| Base level | Compaction | Expiry |
|---|---|---|
| 3.4 GB, above the data size | 628 | 141 |
| 1.7 GB | 135 | 137 |
| 0.8 GB | 138 | 135 |
| 0.4 GB | 149 | 138 |

Too small a base level costs little and too large a one costs a lot, so the budget in the formula is now capped at 192 MiB, which gives at most 6 GiB. A replay budget far below the default would bring the effect back at a smaller data size.

## Shrinking the base level

**The cap was not enough, and the reasoning for a large base level was wrong for a real node.** A 90-minute run with level sizes (`data-size.md`) showed why. The bulk load fills the base level to its 6.4 GB. The replay budget lets a shard flush only about 0.4 MB, so level 0 averages 300 MB, and each of its compactions copies the base level: 8 bytes written per byte in. That lasts until the shard's first rewrite, and for ever without TTLs. The benchmark hid it, because it preloads into the last level and has no replay budget.

Compaction and expiry bytes per write, with expired values discarded. The clusters had one setting per node, so all saw the same writes.

| Base level | Cluster, 222 million keys | Cluster, 21 GB and 1.1 million accounts | Benchmark, 22 GB | Its largest table size, GB |
|---|---|---|---|---|
| 6.4 GB, nothing discarded | 570-830 and 20-190 | 642 and 110 | 80 and 119 | 23.4 |
| 1.6 GB | 223-236 and 10 | | Filled the disk | Over 24 |
| 0.8 GB | 151-186 and 5-26 | 159 and 18 | 87 and 53 | 23.7 |
| **0.4 GB** | 130-176 and 10-21 | 149 and 12 | 97 and 59 | 22.4 |

The benchmark ran once per row, with `-accounts 65000000 -evict-page-cache -lookup-sampling 40 -warmup 200000000 -writes 400000000`. It covers whole rewrite cycles and the clusters do not, so its expiry figure is the steady one. 0.4 and 0.8 GB write about the same, and 0.4 GB keeps fewer overwritten versions.

## Value separation

Pebble cannot ingest a table that refers to blob files, so flushes and rewrites write values inline, and only compactions can separate them. `bench/engines/patches/separate-values.patch` turns that on for `573cc42`, from 100 bytes. The conventional variants have `-separate-values`.

The model, on 4-core virtual machines, with three alternating runs unless noted. Ingestion has a base level of 8 and discards expired values. The large holds use `-hold-size 4096 -accounts 600000`.

| Engine | Hold size | Separated | Compaction | Device | Mean table size, GB | CPU µs |
|---|---|---|---|---|---|---|
| Ingestion | 200 | No | 95-98 | 211-214 | 3.3 | 6.1-6.6 |
| Ingestion, one run | 200 | Yes | 80 | 198 | 3.4 | 8.0, on a slower machine |
| Ingestion | 4,096 | No | 1,136-1,158 | 1,710-1,728 | 3.7 | 13.2-15.0 |
| Ingestion | 4,096 | Yes | 850-896 | 1,431-1,483 | 4.1-4.2 | 13.4-13.9 |
| Batches, WAL on | 200 | No | 460-470 | 724-734 | 2.7 | 14.5-17.8 |
| Batches, WAL on | 200 | Yes | 360-366 | 564-570 | 3.5-3.6 | 17.0-19.4 |
| Batches, WAL on | 4,096 | No | 3,145-3,220 | 5,009-5,084 | 3.2 | 15.0-25.3 |
| Batches, WAL on | 4,096 | Yes | 1,671-1,688 | 2,853-2,867 | 8.2-8.4 | 24.1-26.6 |

**Not adopted.** With an estimated Raft log of 310 and 1,280 bytes, it saves about 3% of the bytes for `payments`, and about 9% for holds of 4 KiB, at 10 to 13% more space. It would also add a file type to recovery, inspection and the fault tests. The conventional engine gains more, but with 30% and 160% more space.

## A wrong method

The first runs wrote as fast as possible. Level 0 then sat at its stall limit, 18 to 21 tables deep, which halved the compaction bytes (706 instead of 1,320 in the first row) and starved expiry. A real node writes ten times more slowly and has no such backlog, so the driver now waits for maintenance.

## WAL bytes without a WAL

With the smaller base level, the model test sometimes found a WAL counter above zero: 38 of 48 processes failed in 40 s on a saturated machine. Pebble
derives `WAL.BytesWritten` from the input of level 0, which evidently includes compactions within that level. The counter now reads `WAL.BytesIn`, which only
a write to the WAL raises, and none of 48 processes failed in 45 s.

---
kind: measurement
area: performance
status: current
---
# Double logging on real clusters

## Problem

The target is 40% fewer device bytes per write than a server that logs twice, in its Raft log and in its engine's WAL. The only evidence was `engine-compaction.md`: 52 to 54%, from a benchmark with no Raft log, no replay budget and no bulk load.

**On real clusters the target is missed: 35% below at peak load, and about equal at a tenth of it.** Before this comparison led to two changes in the engine, OneLog wrote 34% *more* than double logging.

## The conventional server

`bench/engines/patches/conventional-server.patch` applies to `693998d`, for the later comparison in `log-bytes.md`. Its version in that commit applies to `9714680`, and gave the figures below. It is for benchmarks only, and can lose data.

    git checkout 693998d && git apply conventional-server.patch && go build ./cmd/onelog
    onelog server --memtable-budget 96MiB ...                        # WAL on
    BENCH_DISABLE_WAL=1 onelog server --memtable-budget 96MiB ...    # WAL off

Each worker commits one Pebble batch per cycle, with the applied records and each shard's applied index. The shards' memtables remain as a read cache. Tokens expire through an index and a sweep. Pebble has memtables of 256 MiB, and the best level sizes that the benchmark found for batches. Four things favor it:

- The WAL is synced only where OneLog would flush, so it has almost no padding.
- The sweep does not check whether a token was overwritten.
- Without the WAL, log truncation does not wait for Pebble's flush.
- Its RSS reached 2,100 to 2,365 MiB, with a budget of 2,048.

## Method

Three clusters ran at the same time, each of three 4-core virtual machines with 167 shards, 3 replicas and TLS. Every node applies every write, as it does with five. The memory budget was 2 GiB and the page cache 2.5 GiB, for 21 to 22 GB of tables. The log was on a second file system of the same virtual disk.

The unpatched server preloaded all three, with `--keys 1111111 --records 18 --record-size 965`. Each then ran `payments` in three phases, once:

| Phase | Writes/s | Minutes for OneLog, WAL on, WAL off |
|---|---|---|
| Aging, with the TTL shortened in proportion | 69,500, 50,000 and 55,600 | 27, 22, 20 |
| Peak: a node's share of 250,000 on 45 nodes | 27,800 | 26, 28, 40 |
| A tenth of peak | 2,780 | 20, 22, 26 |

OneLog's cluster had one engine setting per node, so **each of its rows is one node**. The conventional rows are means of three, with their range. Figures are the servers' counters per replica write. The kernel's count for the process was within 1% of each total. The file systems added 40 to 50 bytes at peak and 370 to 410 at a tenth, in every variant.

## Results

"Padding" includes 8 to 10 bytes of frame headers at peak, and 23 to 28 at a tenth. For the conventional engine, "Expiry" is the share of index entries and tombstones in the WAL. The rest of their cost is in flush and compaction.

| Peak | Log payload | Padding | Engine WAL | Flush | Compaction | Expiry | Total | Server cores | p50 / p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| **OneLog, engine of `573cc42`** | 162 | 159 | 0 | 58 | 149 | 12 | **542** | 1.4 | 9 / 24 |
| OneLog, engine of `9714680` | 162 | 140 | 0 | 57 | 642 | 110 | 1,112 | 1.4 | The same cluster |
| WAL on | 162 | 130 | 127 | 75 | 314 | 23 | **832** (785-880) | 1.6-1.8 | 10 / 30 |
| WAL off | 162 | 156 | 0 | 75 | 319 | 0 | 712 (674-747) | 1.5-1.6 | 8 / 25 |

| A tenth of peak | Log payload | Padding | Engine WAL | Flush | Compaction | Expiry | Total |
|---|---|---|---|---|---|---|---|
| **OneLog, engine of `573cc42`** | 165 | 2,221 | 0 | 71 | 333 | 39 | **2,829** |
| OneLog, engine of `9714680` | 165 | 1,683 | 0 | 71 | 2,602 | 384 | 4,904 |
| WAL on | 165 | 2,157 | 136 | 59 | 468 | 28 | **3,013** (2,790-3,216) |
| WAL off | 165 | 2,229 | 0 | 51 | 343 | 0 | 2,787 (2,639-3,007) |

- At peak the engine alone writes 219 bytes against 539, which is 59% less. The Raft log, which both have, is 59% of OneLog's total.
- OneLog's expiry was not yet steady, because a rewrite cycle takes hours. With the 59 bytes that the benchmark measures over whole cycles, the total is 589, or 29% below.
- Padding differs between machines by more than the remaining gap: 96 to 186 bytes at peak.
- At a tenth, padding is three quarters of all bytes, and the difference of 6% is within its variation. That phase has only 3 to 4 million writes, so its compaction figures are rough.

## What remains

Padding is the largest part at low load and among the largest at peak: each sync writes at least 4 KiB (`group-commit.md`). It also counts toward the replay budget, so at a tenth of peak a shard flushes after an eighth of the writes, and compaction per write doubles. No engine change can reach the target there.

## Wrong guesses and failed runs

- I expected the conventional engine to compact 580 bytes per write, as in the benchmark. With 1.1 million accounts instead of 75 million, overwrites meet early, and it compacts 314. Value separation could lower that further (`engine-compaction.md`).
- The peak and low phases verified every answer, without errors. The aging phases were near saturation, and 0.5 to 3% of their requests failed.
- OneLog's aging phase reported 58,258 wrong balances. I had killed an overloaded generator and started this one in the same second, and the benchmark requires that nothing else writes its accounts. The nine accounts in the report's examples were all among the first 3% that the preload reset, and were off by the amount of one write, so I attribute it to increments of the killed generator that were still in flight. This is an inference. The next two phases, on the same processes and data, found nothing.

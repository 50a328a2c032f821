---
kind: decision
area: storage
status: current
---
# The steady state on real processes

## Problem

The figures of the [runs](runs.md) came from the engine alone. No cluster had reached a steady state, and a long run of `payments` had slowed after minute 16.

## Method

The commands are in `bench/README.md`. Other work kept the 32 vCPUs at a load of 30 to 70, so this entry decides by bytes, reads and CPU time, and not by latency. Each figure is one run.
Bytes are per write and replica. **No change below was timed on 45 nodes.**

## Is the scaling fair?

| Load | Run | Flush | Compaction | Expiry | Merges | Sum |
|---|---|---|---|---|---|---|
| `payments` | Full scale, three nodes, minutes 11 to 21 | 56 | 0 | 31 | | 87 |
| | A quarter, five nodes, 260 s | 58 | 0 | 29 | | 86 |
| `keyed`, 24 hours | The engine alone | 152 | 209 | 38 | 137 | 539 |
| | One shard, three nodes | 147 | 157 | 74 | 109 | 487 |
| | One shard, one node | 145 | 137 | 73 | 81 | 436 |
| The same with double logging | The engine alone | 256 | 1,589 | 308 of WAL | | 2,190 |
| | One shard, one node | 239 | 1,572 | 299 of WAL | | 2,110 |

The bytes agree, but the latency does not scale. With one shard the log has room for 0.7 s, and a flush has a low priority. When the machine was saturated, flushes took longer,
and writes waited for up to 12 s in one run and were refused in the other. Their merges also fell behind, which probably explains the last sum of 436.
A first run of double logging on three nodes with 400 MiB collapsed, because its leader searched the tables for every second idempotency key. It got 4 GiB, as did OneLog.

## The wave of compactions

All shards reach a level 0 of twelve in the same few rounds. At a quarter scale, compactions and rewrites then wrote 11 to 14 MB/s per copyset for the equivalent of minutes 7 to 11, against 3 to 4 later.
A compaction into the last level also keeps the expired tokens, so a rewrite of the same shard soon followed.

| Option | Compaction and expiry | Result |
|---|---|---|
| Unchanged | 11 and 27 | The wave |
| A random factor on the threshold of a rewrite | | Not built. It leaves the compactions |
| A deeper level 0 | | Not built. By calculation it saves 14 bytes, and costs the fleet 12 GB |
| **A small shard is rewritten at every eleventh flush, and the counts start at different values** | 0 and 29 | 2 to 5 MB/s throughout. At full scale, 1 to 3 MB/s on three nodes for 21 minutes |

The pool no longer has to span a wave, so it shrank from the tables' size to an eighth of it. That saves the fleet about 8 GB. The reused share of table bytes fell from 84% to 67% at a quarter scale, and is 78% at full scale.
The tables of a node level off at 600 MB from minute 13 on.

## Bursts of reads

[The earlier probe](tail-spikes.md) had seen unexplained reads of 60 to 126 MB. The engine can cause those. Pebble switches a sequential read to the kernel's readahead, the engine's own cursors always used it,
and this device reads ahead by 8 MiB. A walk over ten cold tables of 6 MB:

| Reader | Most device bytes for 256 KB of records, before | With explicit prefetches | Time before and after, ms |
|---|---|---|---|
| Pebble's iterator | 49 MB | 2.6 MB | 122-204 and 178-197 |
| The cursor of merges, checksums and exports | 27 MB | 5.4 MB | 51-59 and 65-94 |

The tables of the 45 nodes fit the page cache, so this does not explain their spikes. Those remain unexplained: the seconds' p99 of the full-scale run had no period, but its noise could hide one.

## Memory

| Finding | Change | Result |
|---|---|---|
| A collection took 30 to 55 ms of CPU, on followers too. The record cache had 100,000 buckets, each behind a pointer | Buckets are numbered, in slabs | 13 to 17 ms, on a follower of `authorize` |
| With filters at their third of 300 MiB, the live heap reached the collector's limit. It ran 70 times per second, the process took 308 MiB, and the node refused a quarter of 27,800 writes/s | The filters get what the other shares, 96 MiB and 15% of garbage leave | A first version that set aside 64 MiB held the rate with 400 MiB, but still collected 12 times per second |
| A leader of `payments` needs about 14 MB of key filters, and a hot one more than the 17 MB of a `dev` node. 222 million keys did not fit 18 GiB either | A quarter of the cache instead of an eighth | By calculation both fit |

## A new leader

With tables of 4.5 times the budget outside the page cache, the successor's p99 was 300 to 500 ms for four seconds. `DB.Get` skips the last level's Bloom filter, and a shard used it until its 256th miss.
So 167 shards read 43,000 cold blocks for tokens that did not exist. A shard now switches at its first miss, and back after 16 hits. In a test, 200 absent keys took under 30 reads instead of 220.
The successor then read 60 to 80 MB/s from its first second on. On an idle host, with five nodes and tables of 9.7 budgets, the p99 was 358 ms in the second of the kill, and 10 ms in the next.
In the 42 s before the kill, the seconds' p99 had crept from 6 to 9 ms. The run was too short to show where that ends.

A single node of 54 GB was ready 1.0 s after its start, with 357 MB of log to replay. Only the guest's page cache was cold. The load had continued
meanwhile, and 19,622 of its requests failed in the following seconds, while the node worked off that backlog.

## Wrong guesses

- I expected the wave to be several times the steady traffic of the disk. It was a fifth more: the log is 70% of the bytes.
- The heap's page faults are not in the tail: a warm leader had about 20 per second.
- `authorize` misses its target of 4,800 by 58 bytes. The engine's share is 2,307 for a mean value of 2,050, and the log's padding is 281.

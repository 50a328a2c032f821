---
kind: decision
area: performance
status: current
---
# Large values

## Problem

With 100 KiB values, 5 nodes served 2,555 writes/s at 3.6 ms of CPU each and a p99 of 5.8 s. `--value-size 4KiB` and `authorize` had p99s
of 0.6 and 0.8 s.

All runs here have 5 nodes, 167 shards and the generator on one virtual machine with 8 vCPUs. Its disk takes about 3 GB/s. **The first
touch of a page costs 4 to 14 µs there**: filling 3 GiB took 5.5 to 10.8 s, and did not get much cheaper when repeated. Without a long
warm-up, 48% of all CPU was the kernel providing pages to the growing heaps. Every table that goes through the page cache pays the same.
So these figures overstate the cost of memory, compared with a physical machine.

## Roofline

Estimates for one write of 100 KiB on five replicas, at 10 GB/s for a copy and 20 GB/s for a checksum:

| Part | Count | CPU |
|---|---|---|
| Copies that the design needs: 9 through sockets, 5 each into the log, the memtable, a block and the page cache | 29 | 0.3 ms |
| Checksums: 8 of frames, 10 in the log, 5 in tables | 23 | 0.1 ms |
| Fresh pages in the page cache, on this machine | Up to 125 | Up to 1.5 ms |
| Disk | 0.5 MB of log, and up to as much of tables | 3,000 to 6,000 writes/s |

The values are incompressible, and compression did not appear in the profile. The result below, 3 to 4 ms, is still far above this.
About 60% of it is system time.

## Causes

1. **Buffers grew from empty in every cycle.** The log's two batch buffers were dropped above 4 MiB, and a connection's queue above
   1 MiB. `append` then grew them by a quarter at a time, which was 36% of the CPU.
2. **A worker flushed on one goroutine**, and that was slower than its log.
3. **Then the log moved every shard aside.** Moving is meant for one shard that cannot flush. Here it copied 79% of the payload again.
   Each moved file lowered the age limit, which caused more moves. The maintainer prepared no spare segment meanwhile, so the log stalled,
   and the node handed over its leaderships: 199 transfers and 5 snapshots in 8 s.

## Changes

Each column adds one change. Three alternating rounds, after 12 s of warm-up, with every answer verified:

| Load | Measure | Before | Log refers to large entries; send buffers are kept | A backlog is ingested on 3 goroutines | Throttle when all flushes lag |
|---|---|---|---|---|---|
| `large-value`, saturation | Writes/s | 473, 604, 623 | 757, 700, 730 | 1,312, 1,199, 1,127 | 1,277, 1,221, 1,353 |
| | CPU per request, ms | 9.0, 7.6, 7.1 | 5.5, 5.9, 5.9 | 2.7, 3.4, 4.0 | 3.5, 3.8, 3.1 |
| | p99, s | 20, 12, 17 | 14, 14, 15 | 13, 14, 14 | 13, 13, 13 |
| | Elections in 12 s | 42, 66, 24 | 290, 220, 181 | 85, 87, 93 | 10, 21, 2 |
| `large-value`, 800/s offered | Writes/s | 596, 349, 655 | 811, 813, 812 | | 813, 811, 813 |
| | p99, ms | 1,163, 9,306, 5,276 | 63, 61, 66 | | 140, 88, 57 |
| 4 KiB, 4,096 in flight | Writes/s | 30,600, 20,500, 22,600 | 47,000, 38,200, 41,700 | | 40,400, 49,300, 38,300 |
| | p99, ms | 1,098, 1,622, 1,278 | 356, 434, 371 | | 381, 313, 410 |
| `authorize`, 4,096 in flight | Writes/s | 34,300, 40,100, 29,400 | 33,300, 30,700, 34,400 | 38,000, 33,700, 39,800 | 43,500, 31,000, 44,000 |
| | p99, ms | 991, 791, 1,090 | 848, 1,352, 1,081 | 481, 502, 528 | 346, 696, 610 |
| `payments`, 16,384 in flight | Writes/s | 171,000, 185,000, 184,000 | | | 173,000, 185,000, 189,000 |

The last change gains no throughput. It is taken for the elections. In `held-flush` with small budgets the log stays within both, and
the other shards' p99 was 25 and 20 ms, against 26 and 20 without these changes.

## What failed

| Attempt, single runs | Result |
|---|---|
| Defer a move only for shards whose flush is running | 796 writes/s against 577 without it. Moves started in the gap between two flushes, and the node had to report every flush to the log |
| Throttle from 85% of the age limit | 677 writes/s. It could also throttle before any shard is a flush candidate, and nothing would then end it |
| In addition, at most 32 shards per flush, oldest first | 738 writes/s, and `authorize` got worse: p99 1.6 against 1.2 s. It rules out the parallel ingestion |

## What remains

- The p99 of `large-value` at saturation is mostly the generator's queue. It keeps 2,621 requests in flight, which is 1.6 s of work, and
  refused requests retry at random. With 128 in flight, one run of an earlier variant gave 1,160 writes/s at a p99 of 0.6 s.
- Overload with large values still causes some elections, and followers that fall behind are served from disk or by snapshots.
- `authorize` is bound by its tables. Flushing and writing them is 45% of its CPU, and reading balances from blocks that are mostly
  tokens is 8%. One run with 1,024 in flight gave 21,000 writes/s at a p99 of 123 ms, against 23,900 at 1,163 ms with 4,096.
- A limit on a shard's bytes in flight in the client was not built. It would have to be small enough for 33 shards to fit a node's
  queue, and so would cap a single shard with 1 MiB values at one or two requests.

## Reads beside large writes

With one leader per copyset, reads beside saturating writes of 100 KiB took seconds, of which only 15 to 39 ms were inside the node. The node had paused the
client's only connection for memory, and the reads waited in it. Release 1.0.0 divided the same writes among five nodes, which could admit them all.

A link now has at most 16 MiB of large requests outstanding, and small ones overtake the rest. A second connection for large requests would have doubled the
state of liveness and failover, and was not built. Two runs each, with three workers per node on 12 cores of a busy host:

| Version | Writes/s | Read p50, ms | Read p99, ms |
|---|---|---|---|
| Release 1.0.0 | 1,100, 1,000 | 91, 60 | 4,080, 4,489 |
| Before | 900, 1,000 | 2,556, 1,548 | 2,884, 7,307 |
| With the window | 1,000, 1,100 | 84, 45 | 231, 200 |

## Flushes of large records

`authorize` was 14% slower than in release 1.0.0. A flush had got a low priority, which locks its goroutine to a thread. Pebble passes each block to a writer
goroutine through an unbuffered channel, so each block cost thread switches: 0.53 of the servers' 6.9 cores. Flushes whose records average 1 KiB or more now
keep the normal priority. Two alternating pairs gave 54,600 and 60,000 writes/s, against 47,000 and 56,800.

The other cause is one leader: in the first 4 to 6 s of a saturating load, until the leaders have spread, `authorize` reached 40,000 writes/s instead of 58,000.

---
kind: decision
area: storage
status: current
---
# Log store: the index and catch-up reads

## Problem

4 GiB of retention is 18 million entries. A location in memory takes 24 bytes, so a full index would be over 400 MB, and rebuilding it would read the whole log. Yet a follower that returns after an outage reads all of its shards' entries, and each shard has only one record in 167.

## Index

Memory holds one range per shard and segment. Locations stay in memory until the segment is sealed, and are then read from its footer on each call. With the default budgets and 167 shards, Open took 0.26 s and 0.23 s in two runs and left 3.7 MiB of heap. With 1 GiB of retention it took 0.26 s and 2.7 MiB, so the time is the scan of the active and spare segments, not the footers.

Readers hold no reference count and no open file between calls. A file may be recycled during a read; the checksum then fails, and the reader asks the index whether the file still counts before it reports corruption.

## Checksums

A frame has one CRC. Verifying a single record against it would read the whole frame, which at 100 records per frame is 100 times the bytes. So each record's CRC is kept in the footer: 4 bytes, written off the commit path. A CRC inside the record would cost the same, but would not prove that the record belongs to this use of the file.

## Reading sparse records

A follower's catch-up now [reads all shards together](catch-up-in-file-order.md).

`BenchmarkFullLog`, cold page cache, one goroutine, 1 MiB per call, in entries per second. The machine was shared (load average 15 to 30 on 32 vCPUs).

| Variant | 1 shard | 33 shards | 167 shards |
|---|---|---|---|
| One `pread` per run of nearby records (4 GiB, one run) | 7,400 | 46,000 | 206,000 |
| `readahead` of each run first (1 GiB, three runs) | 81,000, 102,000, 93,000 | 195,000, 205,000, 207,000 | 310,000, 323,000, 338,000 |
| `readahead` of the whole range first (1 GiB, three runs) | 36,000, 49,000, 40,000 | 254,000, 266,000, 256,000 | 303,000, 332,000, 345,000 |

I had assumed that merging nearby reads would be enough. It is not: a shard's records are 35 KB apart, the kernel sees no pattern, and each read waits 135 µs for the device. Announcing the reads first gives the device a queue and is 12 times faster for one shard. On the 4 GiB log it gave 91,000, 195,000 and 318,000.

Reading the whole range is a quarter faster when many shards follow, and less than half as fast for one. It would also read 4 GiB for a single idle shard, next to the commits. I kept the per-run variant. The other is a loop of `Prefetch` calls over the range in `prefetchBodies`, and was not committed.

What remains is about 3.6 µs of CPU per entry, with two system calls each. `mmap` would avoid them, but is outside the simulated file system and would turn a read error into a signal.

## Replay

Replay reads each file's needed range with one call, and visits it shard by shard. A full budget, 2.2 million entries, took 1.5, 1.3 and 1.3 s from a cold cache, so I did not overlap reading with applying.

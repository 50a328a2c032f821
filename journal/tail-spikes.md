---
kind: measurement
area: performance
status: current
---
# Spikes of 50 to 95 ms

## Problem

In 18 minutes of `payments` at 250,000 writes/s on 45 nodes, about one second in 90 had a p99 of 50 to 95 ms, and the median second rose from 10 to 16 ms after minute 16.

## Where the time goes

One copyset ran its share of that load for 20 minutes at `5a1ddf9`, with the settings of those nodes, on a machine that other work shared. Its metrics were read every 5 s.
In 34 of those intervals, at least four sampled writes took over 30 ms.

- In every one most of those writes waited for their commit, and a log sync took over 30 ms too, nearly always on most nodes at once. No sampled write spent that long in a queue or a table read.
- The intervals wrote no more tables than others. Three had no compaction or rewrite at all.
- The garbage collector is not the cause. The leader collected every 4 s for about 15 ms, and the generator every 23 s for 4 ms.

So the device stalls. A probe wrote 4 KiB synchronously every 4 ms, and read the device's counters around each write of over 30 ms.

| During the stall | Example | Source |
|---|---|---|
| A burst of writes | 66 to 234 MB in 33 to 121 ms, at multiples of 5 s | The kernel's periodic writeback of other programs' files. Tables are written back in pieces of 256 KiB |
| A burst of reads | 60 to 126 MB in 40 to 81 ms | Not identified. The device reads ahead by 8 MiB |
| Discards | 48 MB in 32 ms | Removed files. The file system has online discard and no journal, and removing 8 MiB took 4 ms |

This virtual disk serves one queue at about 2 GB/s, so **any burst of 100 MB is a spike of 50 ms for every node on it.**

## The engine's own bursts

A second run of 20 minutes, on three nodes, listed the table directories four times per second. The [pool](table-writes.md#reuse-without-a-new-format) took nearly every obsolete file
for 19 minutes, and grew to over 300 MB per node, because a flush's table cannot take a longer file. Then one node, still under load, removed 340 MB within two seconds, presumably because a pool counts
as idle after 4 s without a new table, flushes are 2 s apart, and a congestion delays them further. Each of 45 nodes can do that.
In the first run the pool reached its limit after 12 minutes. From then on it refused the short files that flushes could have reused, and kept the long ones.

| Change | Reason |
|---|---|
| A removal of 1 MiB or more is followed by a pause of 15 times its duration | It covers the pool, and the inputs of a compaction that an earlier process wrote |
| The pool is not idle during a congestion | Emptying it prolonged the congestion |
| A full pool replaces its longest files with shorter ones | Reuse continues |

With these changes, another run of 20 minutes removed at most 28 MB between two listings while the load ran.

Pebble's `TargetByteDeletionRate` was not used. It allows a burst of one second, does not see the pool's removals, and needs a rate, which depends on the device.

**These are mechanisms that can produce the spikes and the rise. It is not shown that they produced those of the 45 nodes.** The shared machine had too many stalls
of its own to time the change, so that needs a long run on an idle one.

---
kind: decision
area: performance
status: current
---
# A disk that is slow for all nodes moves no leader

## Problem

`services` at 250,000 writes/s on 45 nodes and one host began above 200,000 writes/s. After 13 s the disk slowed, and a run then had 277 to 1,114 transfers,
up to 149 elections, and writes that waited for 8 s.

## The disk's limit

Without OneLog, 45 threads each wrote a preallocated file with `O_DIRECT | O_DSYNC`, on the benchmark's virtual machine with 32 AMD EPYC vCPUs. One run each.

| Files | Offered | Result |
|---|---|---|
| 700 MiB each, in writes of 128 KiB | 780 MB/s | All of it at 1.4 ms for 10.5 s, which is 8.2 GB. Then 325 to 412 MB/s at 16 ms |
| 700 MiB each, in writes of 64 KiB | 500 MB/s | All of it at 1.2 ms for 17.5 s, which is 8.7 GB. Then 177 to 300 MB/s at 10 ms, with a p99 of up to 191 |
| 64 MiB each, overwritten | 780 MB/s | All of it at 0.8 ms, for the whole 36 s |

So the disk takes about 8.5 GB of distinct blocks at any rate, and then about 360 MB/s. That fits a limit on dirty pages in the host, which a guest cannot see.

| Bytes per write of `services`, on five replicas | |
|---|---|
| Log payload, of which the values are 1,446 and incompressible | 2,346 |
| Frame headers, footers and zero fill | 62 |
| Padding | 65 |
| Flushes | 1,364 |
| The device, with the file system | 3,973 |

At 250,000 writes/s that is 990 MB/s, so **this disk bounds the load at about 90,000 writes/s**, and the runs delivered 84,000 to 98,000 while it was slow. No tuning closes that gap: the log's values alone are 360 MB/s.
A log of 64 MiB per node would stay within the 8.5 GB, but the flushes alone are 340 MB/s, and it would flush four times as often and compact within the run. It was not built.

The limit belongs to that machine. Another one with 32 vCPUs took 870 MB/s from `13e481ad` for 35 s. With about 2 cores used by other work, it made 184,000 of 250,000 writes/s at a p50 of 32 and a p99 of 125 ms,
with 447,000 refusals and no change of leader. It had 26 cores busy, so it was [bound by CPU](services-on-one-host.md).

**Wrong guess:** that zero fill and padding were a large part. They are 3%, because frames are large under load.

## The transfers

`TestSlowFlushes_OnAllNodesMoveNoLeaderAndFailNoWrite` simulates three nodes whose tables take 180 to 200 ms to sync, with 16 writers for 20 s. One run each, unless stated.

| Variant | Transfers | Writes | Of these, above 1.5 s |
|---|---|---|---|
| Before | 325 | 1,136 | 88 |
| A: a throttled leader yields only while a majority is not throttled | 129 | 1,211 | 95 |
| B: a flush job ingests what it has written in 250 ms, and not 32 tables at once | 187 | 1,527 | 48 |
| A and B | 0, but some in 12 of 16 other schedules | 1,602 | 33 |
| A, B, and 9 s instead of 3 after the majority was throttled too | Some in 17 of 40 schedules | | |
| **A, B and C: each finished flush restarts the 3 s, unless the shard is over its own limit** | 0 in 40 schedules | | |
| **With D: above 85% of its limit, a worker writes three tables at a time** | 0 in 12 schedules | 2,107-2,654, against 1,446-1,559 | 2-37, against 50-72 |

A and B did not suffice, because the first node at its limit sets the rate. Its followers then recover, and it looks like the only slow one.

With A, B and C, one run of `services` on 45 nodes had no transfer and no election, and 72,000 to 80,000 writes/s while the disk was slow and 5 cores were stolen. Its p99 was still 6.5 s, because a client repeats a throttled write until its deadline.

Two runs with D had 15 to 19 of 32 cores stolen, and so never reached the disk's limit. One made 103,000 writes/s at a p99 of 754 ms, with refusals but no timeout and no transfer. The other, the first on its machine,
made 38,000, with 197 transfers and 2 elections: its nodes logged silent peers and stalled logs. D is therefore measured only in the simulation.

The price of C is that a leader whose table volume alone is slow, but works, keeps its shards. A slow log or slow reads still [make a node yield](slow-nodes.md).

---
kind: decision
area: storage
status: current
---
# The cost of a bulk load per key

## Problem

2 billion keys in 300 s are 740,000 keys/s on each of 45 nodes. A machine that has lost half of its 4 vCPUs has 2.7 µs per key for that, the kernel's network included.
Five real machines took 3.0 µs per key, before any compaction. The least cost of this design is about 0.8 µs on the test host: by a follower's profile, 0.2 to apply a key, 0.5 to sort and encode it, and 0.1 to receive and log it.

## Changes

| Change | Gain by itself |
|---|---|
| A flush evicts from the record cache for only 1,024 new keys, plus 4 per key that the cache had. It prefetches its buckets | `AddTable` fell from 43% of a follower's profile to 9 to 18%. Each eviction had moved a bucket of 1 KiB. An import also no longer replaces the cached balances |
| The same with the prefetch alone | Rejected: 495 ns per key instead of 1,202 in `BenchmarkAddTable`, because it still loads 16 cache lines. That benchmark has no huge pages and ran on busy cores, where the final version took 600 ns, so it does not separate the two |
| `DecodeRecord` fills its result in place, and a flush skips it for records without an expiry | It was 8% of the profile. Not measured alone |
| A flush has a normal priority once the flushes are behind, or have missed a turn. Each table decides anew | With the first change, the rate beside a node that shares its core with two busy loops rose from 50,000 to about 200,000 keys/s. At a low priority its flushes had 5% of that core |
| Compactions and rewrites have a normal priority when level 0 is deep | An import beside that node had stopped for 10 s or more. It did not in a longer run with the limit at 24 tables, which is now 48 |
| Flushes wait at 60 tables in level 0 instead of 36 | Not measured: see below |

`bench --keys 500000 --records 21 --record-size 48` on five nodes that share 8 cores with the generator, with one leader. The runs alternated on a busy host, and the new build has other changes of that day too.

| | `1cc5c160` | `b5cce288` |
|---|---|---|
| µs per key of the median follower | 2.02, 2.17, 1.85 | 1.38, 1.39, 1.41 |
| Of the leader, which sets the rate | 3.30, 3.88, 3.52 | 2.96, 2.95, 3.01 |
| Seconds | 26.3, 29.0, 18.5 | 16.6, 16.9, 19.1 |
| Bytes written per key | 147 to 156 | 149 to 151 |

With one core per node, and two busy loops on one of them, 9.2 million keys took 24 and 26 s. The old build took 90 s, and had not finished after 91 s in its second run.

## Level 0 on a slow machine

On 45 machines at `0396aca3` the load took 413 s, without an error. The slowest node stored 60 MB/s of log, which is enough for 280 s, until its level 0 was full at about 70% of the load.
The depth is the maximum over all shards, and they all reach it together. So flushes nearly stop until most shards are compacted, which took minutes at 40 MB/s.

That node cannot both store and compact the load in 300 s. With 60 tables it should compact afterwards. A node that keeps up never exceeds about 24, so nothing changes for it.
**The cost:** a cold read on a node that is behind probes up to 60 filters instead of 36, and a longer load still meets the stall.

## What stands in the way

- The stall of a full level 0 is one long pause for the node. Flushes that slow down gradually, at the rate of the compactions, would avoid it.
- Healthy nodes of that fleet compacted for over 6 minutes after the load, at 45 to 55 MB/s and 0.5 vCPUs.
- On that slowest node, writing tables through the page cache took 13% of the process's CPU.

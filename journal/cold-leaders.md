---
kind: decision
area: fleet
status: current
---
# Leaders with 222 million keys per node

**Problem.** On 45 machines with 2 billion keys and a budget of 8 GiB, cold reads spread all nine copysets, and they stayed spread for six minutes of `services`.
Some saturated nodes kept 68 to 118 leaderships for a minute. The figures are from one run: its samples, logs and two CPU profiles.

## Why they stayed spread

**Wrong guess:** one node's old saturation rate, which was the only one in the plan. The other copysets had none, because their leaders had been bound by reads. For them the sum of the readers'
utilizations decides. It was 0.13 to 0.20 by the median node, against a limit of 0.1.

In a profile of that phase the readers used 0.18 cores, of which 0.16 searched for absent keys in shards without a key filter. Under 4% of that time went to data blocks. Two causes:

| Cause | Change |
|---|---|
| A shard of 85 MB got its filter after 10,400 misses. At an estimated 30 per second that is six minutes | After 2,600 |
| Filters of 24 bits per key need 666 MB for all of a node's shards, and have 358 MB. Half of one leader's shards would never have got one | A filter shrinks to an equal share of the budget, down to 12 bits per key: 1% false positives instead of 0.2% |

In a loop over 100 small shards, a miss cost 10 to 13, 21 to 24 and 46 to 54 µs at 2, 6 and 10 tables in level 0, and a scan 4 ns per byte (three runs each). That supports the old 8 KiB per miss.
On the fleet a lookup of an existing key cost 170 µs, mostly in misses of the CPU's caches, and an absent key opens at least as many tables. So the constant is now 32 KiB.

The limit of 0.1 stays. Five times the measured 0.18 cores, with a fifth of the cache, would have left one leader on these machines no reserve.
**Neither change was measured on the fleet before it was made.**

## Why saturated nodes kept their shards

Seven nodes were slow, and led nothing. A spread gives them their share as preferred leaders, so those shards stayed on the saturated node. The balance by request rate counted each shard
for its preferred leader, and saw no imbalance. It now counts such a shard for its actual leader. In the planner's model with two slow nodes, that node keeps a third of the shards instead of 30 of 50.

## What still limits cold reads

A saturated node served 5,000 to 7,000 per second. Its 16 readers used 1.1 cores, and its disk was busy 23 to 40% of the time, with 2,300 to 7,800 reads per second, so more readers would only wait for a core.
The refusal of 500,000 requests per second took another 0.6 cores. Of a lookup, the data block is 24%. The rest is per table: Pebble finds the table of each level (18%), opens an iterator with its index block (33%),
and only then tests its filter (13%). Opening files does not show in the profile. Fewer tables in level 0, or filters that are tested before Pebble, would remove that. Neither was built.

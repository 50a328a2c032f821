---
kind: measurement
area: transactions
status: current
---
# The hot shard's worker, the bytes of a transfer, and TigerBeetle

## Problem

`transfer-hot` had met 100,000 transfers a second at a p99 of 20 ms in one run. The hot shard's worker needs about 25 µs for a *pair*, which is
the home's work for one transfer and the participant's for another. The goal has 25,000 pairs a second.

## Where that worker's time goes

One profile of the saturated hot node, among nine nodes with one replica each, on a busy Intel host. So it lacks replication.

| Part | Share of the worker |
|---|---|
| Evaluation: twice in the home, a prepare and a commit | 37%, of which the commit has 5 |
| Application of the entries, and what follows it | 13% |
| Decoding and admitting the client's requests | 12% |
| System calls | 7% |
| Allocation, within the parts above | 11% |
| Go maps, within the parts above | 9% |

No function has more than 3.3% of the worker. The participant's evaluation and application take 2.2 µs with warm caches, so most of the time is cache misses.

## Changes

Builds ran at the same time on six nodes with one replica each, at 30,000 transfers a second. A figure is the busiest node's user time per transfer, in µs, from one such run.

| Change | By itself | Decision |
|---|---|---|
| A step is a value until it is encoded. A direct call reuses its operation and its response, and a vote without results has none | 12.0 → 11.1, and 12.9 → 12.0 | Taken |
| Attempts, decisions and holders are in the open-addressed table, and a response with two results is one allocation | 12.0 → 11.6, which may be noise | Taken |
| The controller asks for the shards' rates at once when a node becomes busy | It saves one poll interval of 1 s by construction. The runs below cannot show that | Taken |
| One round instead of two for a credit of the hot account | Not built. The hot shard would log the decision instead of an intent, so it saves at most the commit's 5% and its task | |
| One record for many commits | Not built. The steps of a cycle already share an entry, and the feed needs a record per transfer | |

Five settings alternated with the default every 2 s, in two runs of 26 s on 45 nodes. The figures are medians of 8 to 10 seconds. The p99 of single seconds
was 14 to 23 ms, so no difference is significant, and none was taken.

| Setting | p50 in the two runs | p99 |
|---|---|---|
| The default, which also had the first measured seconds | 10.4, 9.8 | 19.7 |
| A follower applies from 24 instead of 256 KiB, so that a hot shard's apply delays no acknowledgement | 9.4, 9.5 | 17.8 |
| That, and 1 instead of 2 ms between eager batches | 9.6, 9.5 | 16.7 |
| Or 2 instead of 4 ms between lazy batches | 9.9, 10.0 | 17.0 |
| Or a pause of 20 instead of 50 µs per message of calls | 9.4, 9.5 | 18.3 |
| Or one of 100 µs | 10.0, 9.7 | 17.7 |

## Result

45 nodes, 1,500 shards and 100,000 accounts on 32 AMD EPYC vCPUs, with 6 s of warm-up and 9 s measured. The versions alternated, and the later one also has
unrelated changes to the event loops and ticks. The host withheld about 1% of the CPU time or less. No measured request failed or restarted, and every run was verified.

| Version | p50 | p99 | Server µs | Refused in the warm-up | At saturation, one run |
|---|---|---|---|---|---|
| `c8084187` | 10.3, 9.6, 9.5 | 21.2, 21.4, 17.7 | 161, 148, 149 | 47,004, 0, 0 | 149,000 |
| With the changes | 9.3, 9.5, 9.5 | 16.9, 18.0, 17.9 | 153, 148, 147 | 12,906, 0, 0 | 155,000 |

The goal is met in three of three runs, with a margin of 2 ms. The ranges overlap, and no run had a busy host.

## What stands in the way

- **One thread serves the hot account.** Five nodes saturate at 154,000, as 45 do. 160,000 needs 25 µs per pair, and 440,000 needs 9, which no part of this profile can yield.
- **The first 3 to 4 s of a load** have a p99 of up to 375 ms, because the hot shard still shares its leader. An idle controller polls every 3 s.
- **On 45 machines** `transfer` saturated at 197,000. Spread leaders have 44 peers each, and a node sent 20,000 packets a second for 4,800 transfers. Fuller packets need
  a longer pause than 50 µs per message. That was not tried, because only separate machines can show its effect.

**Wrong guess:** that 10% less user time would give the hot node as much slack. At 100,000 a second it used 1.03 to 1.05 cores, against 1.03 to 1.14 before. Probably its cycles only became shorter.

## Device bytes

Two scaled clusters gave the tables' bytes in the steady state, per transfer and for five replicas. Each is one run on a busy host, which served only a part of the offered rate.

| Cluster | It stands for | Flush | Compaction | Expiry | Merges of runs | Sum |
|---|---|---|---|---|---|---|
| Five nodes, 13,900 a second for 120 s | A retention of about 35 s, and 10 million accounts | 297 | 1 | 10 | 0 | 308 |
| One shard, 22,600 a second for 540 s, times five | 24 hours at 163,000 a second, and a billion accounts with a record each | 380 | 500 | 0 | 250 | 1,130 |

The flags are those of the [steady state](../bench/README.md#the-steady-state) with `--workload transfer`. The first had 100 s of warm-up.

| Load on 45 nodes | Device bytes without tables | With the short retention | With 24 hours |
|---|---|---|---|
| `transfer` at saturation, from earlier runs | 1,530 | 1,840 | 2,660 |
| `transfer-hot` at 100,000, without the 1,100 bytes of a new log's zero fill | 2,340 | 2,650 | 3,470 |

The last two columns are sums of separate runs. **The goal of 2,000 is met only at saturation and with a short retention.** At 100,000 the payload is 1,295 bytes,
the padding 495, and the rest 550, probably the file system's. Omitting the participant's second copy of its key would save about 130 bytes, and was not built, because it reaches the goal in no further cell.

## TigerBeetle

Version 0.17.10 with five replicas ran its own benchmark: 100,000 Zipf-drawn accounts, one of them in half of 600,000 transfers, random IDs, and four clients with full batches. OneLog had five nodes, and
`transfer-hot` with 4,096 in flight for 8 s. They alternated on a host with a load average of 50 to 68, so the rates and latencies show mostly who got the CPU. The bytes are those that the processes wrote.

| System | Transfers/s | p99, ms | Server µs | Bytes |
|---|---|---|---|---|
| TigerBeetle | 47,100, 52,400, 47,200 | 1,218, 1,107, 1,436, per batch | 90, 83, 82 | 2,614, 2,654, 2,536 |
| OneLog | 25,300, 25,400, 19,000 | 416, 1,270, 1,262 | 77, 80, 87 | 1,405, 1,476, 1,531 |

So TigerBeetle was twice as fast on that host, at about the same CPU time per transfer. One run with ascending IDs had 82,400 a second at 25 µs. An earlier run of OneLog with 8,192 in flight, at a load average of 82, had 14,000.
On the idle host OneLog's five nodes reached 154,000. TigerBeetle was not run there, and neither system reached its steady state.

## A crash at every step

`chaos` kills nodes at random times under transfers, and cannot tell at which step. Its five nodes also have one leader for both shards. `TestTransfer_AppliesOnceAfterAKillOfEitherShardAtEveryStep`
instead stalls the disks of two copysets in turn, which holds a transfer on real processes at each of its four entries without a hook. It confirms the step from the leaders' status, and then kills the leader or all nodes of either
shard, in 16 cases. It fails if a new leader forgets the decisions. Only the simulation crashes a node between a message's departure and its arrival, or loses unsynced data.

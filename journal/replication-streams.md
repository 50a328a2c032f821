---
kind: decision
area: consensus
status: current
---
# Replication streams

## Problem

At `9f1453e`, 45 nodes on one host needed 23 cores for 250,000 writes/s, at a p99 of 41 to 44 ms. A shard gets one write every 6 ms, so
its Raft messages were never amortized: a write cost four appends, four responses, a `Ready` and their allocations. The floor commits the
same load at a p99 of 6 ms on under 5 cores.

Unless stated otherwise, figures are single runs of 6 s on 45 nodes with 1 million accounts, as p50 / p99 in ms. The host's other tenants
move a p99 by a factor of two, so only large differences mean anything. `2de53b0` has every variant behind an environment variable.

## The stream

| Option | Result |
|---|---|
| One stream per leader and set of voters, encoded once, with cumulative positions and joins per connection | Not built. It needs join state on both sides and a rule for every lost frame, and random placement has many small sets |
| **One stream per pair of workers. Each record names its term and index, and an acknowledgement covers one batch** | Chosen |

A record is then a whole `MsgApp`, and an acknowledgement is a list of `MsgAppResp`. Loss needs no handling, the follower keeps no state, and
the log's format does not change, because a refused record is never logged. The price is about 7 bytes per record, four copies instead of
one, and a pass over the records per acknowledgement: 4% of a leader's CPU.

## The leader without the library

| Option | Result |
|---|---|
| Keep a stale instance, and bring it up to date when needed | Impossible: its unstable offset is private, and feeding it costs a step per entry |
| Rebuild an instance as leader, by replaying an election against a pretended log | Not built. One lagging follower would put all shards back on the slow path |
| **Drop the instance after the election, and use the library's `tracker.Progress` for each follower** | Chosen: about 200 lines, and the synthetic acknowledgements go |

The library keeps elections and the followers' conflicts. The simulator later found four faults in the new code, one of which could
acknowledge a write on one disk too few: see `consensus-simulator.md`. Passing the whole fault suite had shown none of them.

## Gains

| Step | p50 / p99 | Server cores |
|---|---|---|
| `9f1453e`, three runs | 17-30 / 38-100 | 20-23 |
| Streams, and peers on the event loop; three runs | 13-18 / 41-58 | 19-22 |
| The same with one leader per copyset; three runs | 7.4-8.8 / 17-22 | 19-20 |
| With the framed protocol and delayed applying | 7.1 / 25 | 19.5 |
| With lazy followers, a batch every 4 ms | 6.1 / 13 | 17.7 |
| The same, but applying at once | 6.5 / 13 | 18.2 |
| A batch every 8 ms | 6.0 / 19 | 17.0 |
| A window of 1 instead of 2, and 4 ms | 6.5 / 14 | 16.8 |

I expected streams alone to halve the CPU. They saved almost none, because the cycles became shorter and each costs wakeups. Few leaders
gave the latency, and asynchronous log writes the CPU (`event-loop.md`). Delayed applying gains 3%, which is within the noise.

The two followers with the slowest acknowledgements are lazy. They get a batch at once if 4 ms have passed since their last, so an
unloaded write still goes to all five. The window does not follow the round trip: a stream sends when its last batch is acknowledged, or
after 2 ms.

## What it cost

Reads are confirmed by the same acknowledgements, so they now wait for a follower's sync. On 5 nodes at 27,800 writes/s their p50 rose
from 1.0 to 2.1 ms, and that of writes from 1.8 to 2.2. The second is probably the window of 1, which suits a saturated disk and not an
idle one. Not tried: a window of 2 while the round trip is short, and confirming reads by a position that is received but not yet durable.

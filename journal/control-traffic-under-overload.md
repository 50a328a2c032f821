---
kind: bug
area: replication
status: current
---
# Control traffic that grew with an overload

Three loops did more work the slower a node was.

| Loop | Before | After |
|---|---|---|
| Heartbeats to a follower that is stalled for 5 s, per shard | 99 | At most 15 |
| Retried topology queries per second, with 200 silent nodes | 200 | 4 |
| Searches of all shards of the log | One per flushed or loaded shard | One per batch of up to 32 flushes, and one for the loaded shards |

Each row below is one run, with all nodes on four cores of a busy machine. "Without" has the other changes since `9b471f3`,
the batches included, but the old heartbeats and retries.

| Scenario | `9b471f3` | Without | With |
|---|---|---|---|
| 110 idle nodes, time until healthy | Over 40 s | Over 40 s | 14 s, and 13 s after a restart |
| 4,900 shards, failed probes of about 300 after an overload | 256 | 0 | 0 |
| The same, failed probes of 129 during it | Not recorded | 3 | 0 |

So the second scenario does not show that the heartbeats were its cause: other changes had already ended that outage.
The 110 nodes still kept 3.3 cores busy directly after they became healthy.

## Heartbeats

A trial sent them only from the 16th stalled tick on, at doubling intervals. That delays a lost append by 800 ms, and
leaves the check of the quorum without answers, because a follower that is up to date answers only heartbeats. The first version of
this change missed that a stalled follower of an idle shard also lacks the commit index, which caused a heartbeat at each tick too.

Now a stall counts toward the check as before. It causes heartbeats only up to `retryTicks`, and then twice per check.
Without those two, the leader of one stalled follower steps down.

## Topology queries

A trial doubled each node's delay from 8 s to a minute. A node would then notice the end of a partition that late, and its load would
still grow with the node count. Four fair slots bound the rate instead. With up to four silent nodes nothing changes. With more,
the end of a partition is noticed as early, but the return of a single node takes a round of all silent ones, unless it connects.

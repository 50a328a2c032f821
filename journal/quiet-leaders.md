---
kind: decision
area: fleet
status: current
supersedes: [cut-link-blocks-rejoin.md]
---
# Leaders move in small steps, to nodes that can take them

## Problem

1. With data beyond the caches, the controller kept returning all leaders to one cold node, and writes stalled for 1 to 2.5 s each time. It judged one cache by the reads of five, and also tried one leader periodically.
2. With thousands of clients the client loops saturate first. That spread the leaders, which multiplies the connections by five and the CPU per write with them.
3. A restarted voter whose link to the leader was cut never became ready.

## Decision

| Rule | Replaces |
|---|---|
| A copyset is concentrated only while its readers' utilizations add up to under 10% | 60%, which was not checked at all if a capacity was recorded |
| No trial | One leader was tried up to seven times below 120% of its capacity |
| Separate client loops are not sampled for saturation | They counted as workers |
| Under load, a node's transfers are spaced over 5 s | 1 s |
| A node sets `FlagDeclinesLeadership` while its readers are over 30% busy, or it misses a fit voter. A leader that reaches all voters hands no shard to it | |
| A leader that misses a voter for 2 s hands over to a voter without that flag | Nothing. The controller does it only for a learner |

The flag makes both rules local: no report, no plan and no new message. If the voter is down, every node misses it, so nothing moves. If only one link is cut, the leaders stay with a third node, because
the preferred one keeps declining. The alternative, a controller that changes the preferred leaders, would have had to hold off both balancers.

## What went wrong

- **The frame had no free bit.** The first version took the one that `9b471f3` needs as "compares", so every node declined. It is now sent inverted, and only from format version 5 on.
- **A node that reached only one other was no longer replaced.** The leaders and the controller moved to that one node. A node without a majority is now unfit also before it has a leader, and a voter that reaches an unfit one declines.
- A test that keeps one voter outdated by cutting its link to the leader had to cut a second link, because the leader now moves.

## Not changed

A new replica on a restarted node still needs links to a majority of the voters. That is the detection of old disks, and no choice of the leader helps.
No successor warms its caches in advance, so an election still gives all shards to a cold node at once.

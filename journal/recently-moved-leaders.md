---
kind: bug
area: fleet
status: current
---
# A slow node kept the leaders that it had just gained for a minute

**Found by** an independent check by a model, in the planner's model with other random seeds. It was not reproduced on real processes.
When one node fell to a third of its CPU, 12 of 180 runs served under 90% of the other nodes' rate. In the worst ones a closed loop had half of it for most of a minute.

## Cause

[A moved leader](leaders-by-capacity.md) stayed for a minute, which bounds the moves of a shard that delays any node. A saturated cluster moves a few leaders every minute.
A node that slowed down just after it had gained two shards gave up all others, and those two then limited the closed loop.

## Fix

A shard may take its next move early from a lagging node whose peers have room. That move counts as made when it was due, so the long-run bound is still one move a minute.

| Early move | Runs under 90% |
|---|---|
| None | 12 of 180 |
| Only after a move that has not ended the lag | 1 of 180. A node whose shards are all recent never makes that first move |
| From any lagging node whose peers have room | 0 of 180 |

`TestShares_LeaveANodeThatSlowsDownJustAfterItHasGainedLeaders` fails without it, and `TestShares_MoveAShardThatDelaysAnyNodeOncePerMinLeaderTime` checks the bound.
A shard that meets two slow nodes in turn can now stay on the second for up to a minute, as it did on the first.

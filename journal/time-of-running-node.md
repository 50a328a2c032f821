---
kind: bug
area: time
status: current
---
# One running node did not keep a large cluster's time

**Found by** an independent check by a model, on 30 real processes whose wall clocks were 25 hours ahead.

**How it showed.** One node kept running, as the manual advises, and the others restarted, one copyset first. All 120 holds of 12 hours expired for good.

**Cause.** A starting node connected to four nodes outside its shards. A copyset therefore reached at most 20 others, believed its wall clocks, and then
outvoted the running node.

**Fix.** A starting node already asks every node for its status before it serves. It now keeps the cluster time of each reply, and prefers the median of those
to the wall clocks. A peer's steady clock still comes first, because it is sampled more precisely. A reply that took more than 2 s is ignored.

Connecting to every node that reports a time was rejected. Each connection leaves a stored log position, and every later start dials all nodes that have one,
so a node's peers would grow with the fleet.

**Two related mistakes.**

- A node without replicas lost its connections 20 s after its start. If it was unreachable during `accept-clock`, it kept the previous time for good, and the
  fix above would have given that time to every later start of all other nodes. Such a node now stays connected to four others, and follows them.
- `accept-clock` compared each wall clock with the first node's, so it accepted clocks that were 20 s apart. It now compares the earliest with the latest.

**Cost.** A node that shares no shard exchanges heartbeats with four others.

**Tests.** `TestClockStep_ExpiresNothingWhicheverNodeKeepsRunning`, `TestAcceptClock_IsFollowedByAnUnreachableNodeWithoutReplicas` and
`TestCheckWallClocks_RequiresEveryPairToAgree`. With 8 nodes the first passed without the fix, because the leader's peers and time sources were all of them.

---
kind: bug
area: time
status: current
---
# Wrong clocks caused outages after they were corrected

**Found by** an independent check by a model, on real processes.

## A first write ended as unknown

**How it showed.** Half a minute after a step back of 25 hours, all 32 increments that met a failover ended as unknown. That would have lasted for 25 hours.

**Cause.** A caller learns a shard's epoch from a refusal, and could not use it after an attempt with an unknown outcome, because the call might have begun before the rewind.
A test hid this by first writing through every node.

**Fix.** The refusal also says for how long the epoch has lasted, by the replica's monotonic clock. A call that is younger takes the epoch and keeps its expiry, as if it had known the epoch at its start.
Sending the epochs with the routing was rejected, because a node knows only those of its own shards. A count of steps in the topology would miss a start of all nodes.

**What remains.** A replica measures the age from when it applied the rewind, or from its own start. An older call still ends as unknown.

**A mistake on the way.** The test begins its calls 100 ms after a write that follows the step, and failed in 7 of 61 schedules. Commit 19de2df made it wait for 10 s, which hid the cause: a node dated each request
up to 250 ms early, and so before a follower had applied the rewind. It now dates a request 50 to 100 ms early. The test has its original timing again, and passes with 100 of 100 schedules.

**Test.** `TestFirstWrite_AfterShardTimeWasSetBackSurvivesAStall`.

## A stopped node's clock blocked a majority

**How it showed.** After a start of all nodes, three of five voters never got cluster time, because they had once heard a wrong clock from a node of another copyset.

**Cause and fix.** A starting node kept a disconnected peer's last sample for ever. It now keeps it for 20 s, so the shard waits for that long.

**Test.** `TestPeerClock_ForgetsADisconnectedPeer`.

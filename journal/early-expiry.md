---
kind: bug
area: time
status: current
---
# TTLs ended early

**Found by** an independent check by a model, on real processes.

| How it showed | Cause |
|---|---|
| A lease of 10 s had a second holder after 9.3 s, when a delay of 0.7 s between the nodes ended | The estimate of a peer's clock fell to its delayed samples within 4 s, and the TTL started at their median |
| A lease of 20 s ended after 12.1 s, when two nodes failed and two others were 8 s ahead | The median of the connected nodes jumped |
| Cluster time was 30 s behind for good after a pause during a start, and up to 35 s behind on saturated nodes | A frame that had waited for over 10 s passed as a step back |
| After a pause of 300 ms, TTLs started before their requests were sent | A worker read the time, and then took its queued requests |

## Fix

**Samples.** The estimate is the highest sample of a connection, and falls by only 0.2%, which follows a slew. A step back is recognized by the
times of two consecutive frames, which no delay can lower. The sample that begins an estimate has a bounded age, because its frame was sent after this node's hello
or after the previous frame. Above 2 s the connection is closed. This replaces the loop's guess at its own input delay, which saw neither a pause inside
the poller nor a backlog. A step back of less than 1 s is left to the slew, because frames of two goroutines can overtake each other.

**Two times per shard.** Let q be a majority of the voters. A leader expires records by the q-th latest of their clocks, and starts TTLs at the q-th earliest.
Some voter is among the q clocks of both, so its steady clock has advanced by the whole TTL in between. A leader with fewer than q readings has no time.
Samples are lower bounds, which is the safe side for expiry. For the start, a sample is raised toward the leader's own clock by at most its possible delay.
A restart must not advance the time of a majority, so a node starts from the earliest of its peers' clocks that agree.

**The worker** reads the time after it has taken its input. No test can pause a process between two instructions, so only reading shows this.

| Rejected option | Reason |
|---|---|
| Slew the published median | A restarted node would start at the new median, up to 10 s ahead of the others |
| The earliest and the latest of all connected clocks | Safe, but one clock that is 9 s off would lengthen every TTL by 9 s |
| The quantiles of a node's peers instead of a shard's voters | Two leaders of a shard have different peers, so their majorities need not overlap |
| Add half of a round trip to each sample | The delay can be in one direction only |

**A mistake on the way.** With only the bound of 2 s, a node with a slow worker started 1 s behind, and later gave that time to five restarted peers. Seed 51741 then found
a lease too long in 5 of 6 schedules. A start now takes its own wall clock if that lies within a sample's bounds, and otherwise waits up to 8 s for a sample within 200 ms.

**A second mistake.** A restarted node first took its own wall clock if that was earlier than its peers'. An independent check by a model restarted three nodes in turn with wall clocks 8 s behind,
corrected them, and restarted two again. The majority went back by 8 s and then forward, and a lease of 20 s ended after 12.1 s. `TestTTL_IsNotShortenedAfterRestartsWithLateWallClocks` shows it.

## What remained

A restart of a majority and the slew could still shorten a TTL: see [restart-advances-clock.md](restart-advances-clock.md) and [slew-shortens-ttl.md](slew-shortens-ttl.md).

## Cost

A TTL is 1 ms longer. While voters are down, it is longer by the difference between the remaining clocks. A node that restarts takes the time of its slowest peer, which can be
up to 10 s behind. A connection is closed if its frames are more than 10 s late for 2 s.

## Tests

`TestTTL_IsNotShortenedByTheDelayOfThePeerNetwork`, `TestTTL_IsNotShortenedWhenTheMedianOfTheClocksChanges`, `TestPeerClock_StartsFromNoFrameThatMayHaveWaited`,
and `TestBounds_StartNoTTLBeforeTheExpiryTimeOfAnyOtherMajority`, which tries every pair of majorities.
`TestPeerClock_IsLoweredOnlyByPromptSamples` required the estimate to follow late samples, which is the bug, and was replaced.

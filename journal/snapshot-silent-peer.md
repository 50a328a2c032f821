---
kind: bug
area: consensus
status: current
---
# A snapshot waited for a peer that was known to be down

An independent check by a model paused a follower while a restarted node pulled a snapshot from it. With one more node down, the shard took no write for 24 s. A paused receiver likewise held a source's
four send slots for 60 s, and delayed another node's catch-up.

The peer connection reports silence after 330 ms, and the leader's offer and a repair watched it, but neither end of a pull did. Both now do, and a receiver prefers the sources to which it is connected.
A peer that is not connected at the start is not watched, because a new replica may have no connection to its source yet. The scripts then measured 4.4 s and 6.0 s.

The cost is that 330 ms of silence between source and receiver restarts a transfer, as silence between leader and receiver already did.

The first two tests passed without the fix: their state of 512 KiB fit the rate limiter's burst, and a blocked socket stopped the counter of sent bytes as well as an abort does.
Tests: `TestSnapshot_LeavesASilentSourceBeforeTheKeepalive` and `TestSnapshot_ReleasesTheSlotsOfASilentReceiver`.

---
kind: bug
area: time
status: current
---
# The wall clock of a starting node ended TTLs

**Found by** an independent check by a model, on processes with an adjustable wall clock. Format version 4 has it.

**How it showed.** Two steady clocks and all wall clocks were 8 s ahead. One other node restarted, and a lease of 7 s ended after 0.3 s.

**Cause.** A node sends its wall clock until its steady clock has started, and its peers took that for a voter's clock. For a few ticks a majority seemed to be ahead, and a read logged that time.
The tests of [restarts](restart-advances-clock.md) missed it, because their TTL was longer than the step, and they read only near its end.

**Fix.** Only steady clocks count toward a shard's bounds. Format version 1 has none, so wall clocks count until the cluster has left that version.

**Cost.** A restarted node that completes a bare majority does so once its steady clock has started, normally after a tick or two, and after up to 8 s if its samples are slow.

**Test.** `TestTTL_IsNotShortenedByTheWallClockOfAStartingNode`. In the check's script, all six leases now last at least 7.02 s.

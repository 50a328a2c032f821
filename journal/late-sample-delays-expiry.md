---
kind: bug
area: time
status: current
---
# A late clock sample lengthened all TTLs of a shard

**Found by** the simulation, with seed 603050 on release 504bdeb.

**How it showed.** All clocks were equal, and frames were delayed and reordered by up to 2 s during a rebuild. Leases then lasted 1 s too long for the rest of the run.

**Cause.** An overtaken frame looked like a step back of its voter's clock, and a promotion in that tick stored an [expiry delay](voter-change-shortens-ttl.md) of 1,061 ms. A TTL of 12 hours kept it.
TCP reorders no frames, but a new connection whose first samples are all late gives the same reading. The first fix covered only that case, and the seed still failed.

**Fix.** A reading is provisional for 8 s after a step back, or after a slow handshake until a prompt sample arrives. The leader refuses a change whose delay exceeds 100 ms and may stem from such a reading, and the controller retries.
Using the reading's upper bound instead was rejected, because a TTL would end early if the clock really is late.

**Cost.** Such a change waits until the reading is no longer provisional. A network delay that outlasts the wait cannot be told from a late clock, and still sets a delay.

**Tests.** `TestPrepareMembership_AwaitsOnlyAProvisionalReadingThatCausesADelay` and `TestPeerClock_IsProvisionalUntilAPromptSampleOrTheEndOfTheWait`. The seed replays only on its commit, and passes with the fix applied there.

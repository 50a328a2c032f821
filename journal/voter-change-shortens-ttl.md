---
kind: bug
area: time
status: current
---
# A change of voters shortened TTLs

**Found by** an independent check by a model, on processes with an adjustable wall clock.

**How it showed.** Three voters had the correct time, and all other nodes were 8 s ahead. One of the three was drained, or returned with an empty disk, and a TTL of 25 s ended after 17.0 s.

**Cause.** [The argument for TTLs](early-expiry.md) needs one clock that is in the majority of the start and in that of the expiry. That holds for one membership and the next, but a move takes two changes.
Readings were also kept by node, so the new steady clock of an emptied node counted for its former replica before any change.

**Fix.** A reading counts only for the store that has sent it. When a leader proposes another number of voters while TTLs run, it computes how far that advances the time by which records expire.
The new membership carries that advance with the last expiry in the shard, and adds it to the delays of earlier changes. Until that expiry, every leader expires records that much later. New TTLs start at the time without the delay, so its end shortens none.
Only a change to an odd number of voters can advance the time, and a leader without cluster time refuses it.

| Rejected option | Reason |
|---|---|
| Set the learner's steady clock back | Peers cannot tell a step below 1 s from delay, and one late clock would spread to all nodes |
| Keep the delay in the leader's memory | The next leader would not know it |
| Let the delay decay at the slew rate | It would add to a slew, so every TTL would need twice the margin |
| One sum with one end | Each later change would prolong it, so it might never end |
| Promote no learner whose clock is ahead | A shard could lack a replica for a day |

**Cost.** After such a change, TTLs last longer by the delay, at most 10 s, until the TTLs from before the change have ended. That holds even if the clocks are corrected meanwhile.
A shard with TTLs does not complete a move while its leader has no cluster time.

**What remains.** The advance is as exact as the samples, so it can be short by the network's least delay. A leader of an earlier release neither sets nor applies the delay. `recover` and `restore` began a new membership without one, until [a later fix](recover-shortens-ttl.md).

**Tests.** `TestTTL_IsNotShortenedByAChangeOfVoters`, `TestBounds_IgnoreTheClockOfAnotherStore` and `TestMaxExpiry_CountsAVoterWithoutAReadingButNoPlaceholder`.

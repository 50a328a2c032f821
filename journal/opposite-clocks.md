---
kind: bug
area: time
status: current
---
# Clocks on both sides of cluster time shortened a TTL

**Found by** an independent check by a model, by reading. A script on real processes confirmed it.

**How it showed.** The steady clocks were at -6, -6, 0, 6 and 6 s. The first three nodes restarted together, and a TTL of 15 s ended after 9.1 s.

**Cause.** Each clock agreed with cluster time, but two could be 20 s apart. Once the nodes between them were gone, the late clock looked like one that has missed a step, and was stepped forward.
The first guess blamed only the start, which continues a clock and stores a lead only within 10 s. The simulation showed the same without a restart: two nodes fail, and the late one is outvoted.

**Fix.** The rules for starts, leads and outvoting all assume that agreeing clocks also agree with each other, so that is now maintained. A clock that is 9 s ahead of an agreeing peer steps back to a lead of 8 s,
but not behind the median. A step back only lengthens TTLs. It waits for 2 s, because the nodes of an `accept-clock` do not step at the same instant.
A TTL that starts meanwhile, while a voter is more than 10 s behind an agreeing clock, starts at that clock, which is as far as the voter can be stepped.

| Rejected option | Reason |
|---|---|
| Store leads up to 20 s, and continue such a clock | The running nodes would outvote it 2 s later |
| Step a late clock only until it agrees | It shortens TTLs if most voters of a shard are late, and a node that has missed a step stays 10 s behind |
| Limit the slew | Monotonic clocks drift too |
| Step back behind the median | One drifting clock would set all others back without end |

**What remains.** Peers cannot tell a step below 1 s from delay, so a clock that is less than 1 s ahead of the median stays. A peer that falls 9 to 10 s behind the median during a TTL can therefore be outvoted,
as one beyond 10 s always is. A node of an earlier release does not step back.

**Cost.** A shard whose voters are ahead keeps its running TTLs longer by their step. A TTL that starts while two agreeing clocks are more than 10 s apart lasts longer by up to their difference.

**Tests.** `TestTTL_IsNotShortenedByClocksOnBothSidesOfClusterTime` and `TestCluster_StepsBackBeforeItDisagreesWithAPeerThatAgreesWithTheMedian`, with the mutations `clock_lead_is_unlimited` and `ttl_ignores_opposite_clock`.

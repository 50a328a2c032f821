---
kind: bug
area: time
status: current
---
# A clock that drifts behind shortened TTLs

**Found by** the author of [an earlier fix](opposite-clocks.md), by reading. A script on real processes confirmed it.

**How it showed.** Two of five steady clocks were 9.997 s behind, and slewed toward wall clocks that were further behind. On a shard with both among its three voters, a TTL of 70 s ended after 60.3 s.
It now lasts 70.2 s. From equal clocks, the slew needs 25 hours to reach 9 s. A suspension has the same effect: with a lag of 5 s at its start, a TTL of 40 s lasted 35.0 s in the simulation.

**Cause.** A clock that disagrees with the majority steps to the median, because it looks like one that has missed an `accept-clock`. The TTL had started by the late clocks.

**Fix.** The step only takes from a TTL what the voters lacked at its start. What they lose afterwards has lengthened it by as much. So the step stays, and a TTL starts no earlier than the clock to which a voter can step:

- No TTL starts before cluster time. The median of a fixed set of clocks advances no faster than its fastest member, whose slew the TTL's margin covers, and a step to the median does not raise it. That covers any drift or suspension of the voters.
- Failures can make any clock the median. So a TTL starts at the latest agreeing clock if a voter's lag behind it, plus 0.2% of the TTL, reaches 10 s. That rate covers opposite slews of any release, and the 0.05% of NTP's kernel discipline. Before, only the lag counted.

Both rules only raise the expiry time that a leader logs, so neither can end a TTL earlier or revive a record. No clock, file or message changes.

**Cost.** On a shard whose majority is behind cluster time, TTLs last longer by that lag. A TTL of 84 minutes or more always starts at the latest clock, and a shorter one can. Each is at most the difference between the clocks.

**A wrong guess.** A start at cluster time had been rejected, because it would miss the drift during a long TTL. That drift matters only if the median moves to another clock too.

| Rejected option, not built | Reason |
|---|---|
| Start every TTL at the latest clock | One clock that is 8 s ahead would lengthen every lease by 8 s, which two tests forbid |
| Stop the slew at a lag of 9 s | Monotonic clocks drift too, and a suspension has no rate |
| Step only until the clock agrees | TTLs still end early by each step, and a node that has missed a step stays 10 s behind |
| Log an expiry delay before the step | The step would have to wait for a commit in each of the node's shards, while the node has no cluster time |
| Delay expiries after the step | Every leader uses the voter's clock at once, so frames and the disk would have to carry the step until each shard has logged it |
| Count the stored leads of disconnected peers | A lead stays after the clocks are corrected, so it could lengthen leases for good |

**Tests.** `TestTTL_IsNotShortenedByTheStepOfLateVoters` and `TestTTLMargin_CoversTheStepOfALateVoter`, with the mutations `ttl_starts_before_cluster_time` and `ttl_ignores_drift`.

## What remains

A TTL still ends early if late voters step to a clock that was ahead of its start. That needs one of these, besides a lag that grows beyond 10 s:

- The leader had no reading of that clock, because the node was unreachable for 20 s or shares no shard with it. `test/repro/clock_lag_shortens_ttl.py` shows that as an expected failure: with the three correct nodes paused at the start, a TTL of 70 s lasted 60.1 s.
- The voters' median is a later clock than the leader's was, as after a failure, and they fall behind faster than 0.2%, as in a suspension.

A leader of an earlier release applies neither rule.

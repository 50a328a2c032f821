# A clock that drifts behind shortens TTLs (open)

**Found by** the author of [an earlier fix](opposite-clocks.md), by reading. A script on real processes confirmed it.

**How it shows.** Two of five steady clocks are 9.997 s behind, and slew toward wall clocks that are further behind. On a shard with both among its three voters, a TTL of 70 s ended after 60.3 s.
With a lag of 8 s it lasted 70.2 s. From equal clocks, the slew needs 25 hours to reach 9 s.

**Cause.** A clock that disagrees with the majority steps to the median, because it looks like one that has missed an `accept-clock`. The TTL had started by the late clocks.
That happens at 10 s behind the median, or from 9 s on if a failure moves the median.

**Why it is open.** These options were rejected by reasoning, and none was built.

| Option | Reason |
|---|---|
| Stop the slew at a lag of 9 s | It would pass the script, but monotonic clocks drift too |
| Step only until the clock agrees | TTLs still end early by each step, and a node that has missed a step stays 10 s behind |
| Start TTLs at cluster time | It covers the lag at a TTL's start, but not the drift during a long TTL |
| Log an expiry delay before the step | The step would have to wait for a commit in each of the node's shards, while the node has no cluster time |

**Test.** `test/repro/clock_lag_shortens_ttl.py` is an expected failure.

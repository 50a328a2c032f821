---
kind: bug
area: time
status: current
---
# The slew shortened TTLs

**Found by** the author of [the previous fix](early-expiry.md), who left it as a known issue.

**How it showed.** All wall clocks stepped forward by 8 s after a put, and a lease of 50 s ended after 49.96 s.

**Cause.** A steady clock slewed by 0.1% toward a wall clock within 10 s. A TTL included only the slew that was pending on its leader when it started.

**Fix.** A wall clock can step at any later time, so every TTL includes the most that a slew can take from it. The slew is now 0.01%, which keeps that margin small.
It corrects only steps, suspensions and errors of a start, because NTP adjusts the rate of the monotonic clock too. The margin for a pending slew stays at 0.1%, because voters of earlier releases slew that fast.

| Rejected option | Reason |
|---|---|
| No forward slew | Suspensions would add up, until a start of all nodes ended TTLs early by their sum |
| The margin at a slew of 0.1% | 86 s per day |
| At most 10 s of margin | Several steps can follow each other |

**A second bug.** All puts of a transaction had the margin of its longest TTL. A lease of 1 s beside a long TTL lasted longer by the whole pending slew, up to 10 s. Each put now has its own margin.

**Cost.** Every TTL is 0.01% longer, rounded up to a millisecond. Cluster time needs 2.8 hours instead of 17 minutes to follow a step of 1 s, unless `accept-clock` is run.
While a majority of a shard runs an earlier release, its slew can still take 0.09%.

**Tests.** `TestTTLMargin_CoversASlewThatBeginsLater` and `TestTTL_HasItsOwnMarginBesideALongerOne`.

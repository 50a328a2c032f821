---
kind: bug
area: overload
status: current
---
# An overload with gaps in its arrivals was never limited

[One rule](one-admission-rule.md) has since replaced the conditions for the start and the end of a limit.

**Found by** an independent check by a model.

**How it showed.** A node forwarded 200 puts per second with a timeout of 12 s, over a link that carried about 55. The caller sent nothing for 0.5 s of every 5 s. From 25 to 45 s of the slowdown, no put succeeded
and none was refused. Format 4 did the same with a gap every 2.5 s and a timeout of 5 s, and [the longer wait before refusals](slowdown-refusals.md) had widened the flaw.

**Cause.** A slowdown's duration was that of the consecutive windows in which the backlog grew. One window with few arrivals, or one stall, reset it however long the backlog was.

**Fix.** The limiter also sums the windows since the backlog was last short, without stalls. Once they cover half of the shortest timeout, a new maximum of their excess starts the limit. A draining backlog has no new maximum.

**A wrong guess** was that this sufficed. A gap also ended the limit, and the backlog then formed again: two runs applied 1,086 and 241 puts, of about 1,100 possible.
A slowdown that resumes within the time that its detection took is now limited after 600 ms, and each such limit renews that time.

**Cost.** A second, short slowdown within 3 to 30 s of a lasting one has early refusals. A shard whose results are always more than 600 ms apart is still bounded only by the fixed limits. The overload benchmarks were not repeated.

**Test.** `TestLimiter_LimitsALastingSlowdownWithGapsInArrivalsOrResults`.

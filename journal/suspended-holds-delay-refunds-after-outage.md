---
kind: bug
area: time
status: current
---
# Suspended holds delayed the refunds of an outage

**Found by** an independent check by a model, as the rest of [an earlier bug](suspended-holds-delay-refunds.md).

**How it showed.** After over 5 s without a leader, the holds that had become due meanwhile were refunded only after a scan of all overdue suspended holds.

**Cause.** A new term passed the earlier timers in ascending order, and those of the outage are the last.

**Fix.** The sweeps of that range alternate between its ends until they meet. The ascending ones still find the markers of erasures, which have the time 0.

| Option | Verdict |
|---|---|
| Only descend | It delays the markers, and the holds that were due before the suspended ones |
| Start at the last logged time | An entry can follow a deadline before its sweep does, and a short term advances that time |
| Ranges of doubling age | An import shortly before a long outage shares the range of the outage's first holds |
| Separate timers for suspended records | A change of the format. A restore would have to move every timer |

**What still counts.** A hold waits for the suspended ones on the side that has fewer, so at most for those that became due after it. With 2,048 older suspended holds, its refund takes 3 sweeps instead of more than 6.

**Cost.** While a shard has a suspension, a backlog from before its term is no longer refunded in the order of the deadlines.

**Tests.** `TestSweep_OfANewTermRunsAnOverdueTimerBeforeTheSuspendedOnes` was an expected failure. `TestSweeps_FromBothEndsOfTheOldTimersOmitNone` checks the bounds. Each has a mutation. Real processes were not timed.

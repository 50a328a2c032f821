---
kind: bug
area: time
status: current
---
# Suspended holds delayed other refunds after each election

**Found by** an independent check by a model. With 1.5 million imported holds that were overdue and awaited `resume`, a new hold was refunded up to 21 s late after its leader had stopped.

**Cause.** A term began its sweeps at the first timer, and a suspended record keeps its timer. So each new leader read all of them first.

**Fix.** A term that begins with a suspension has two positions, which take turns. One starts 5 s before the present, and the other passes the earlier timers.
A stored position would need a new field, and must not pass a timer whose end a lost entry had.

| Seconds until the refund, after the stop of each of three nodes | |
|---|---|
| Before | 9.1, 20.8, 0.0 |
| After | 0.1, 0.0, 0.0 |

**What remains.** A hold that was due more than 5 s before the term began still follows the suspended ones, unless a request reads it. That takes an outage of its shard. `TestExpectedFailure_SweepOfANewTermRunsAnOverdueTimerBeforeTheSuspendedOnes` shows it.
Passing the earlier timers from the newest to the oldest would only move the delay to holds that were due before the suspended ones. A full fix has to store the timers of suspended records separately, which changes the format. Neither was tried.

**Test.** `TestSweep_OfANewTermRunsRecentTimersBeforeItHasPassedTheSuspendedOnes`, with a mutation that restores the bug.

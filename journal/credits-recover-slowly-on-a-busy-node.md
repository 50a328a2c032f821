---
kind: bug
area: overload
status: current
---
# A busy node's clients shed a request two seconds after an overload

**Found by** an independent check by a model. `TestOverload_KeepsGoodputAndLatencyAtThreeTimesTheCapacity/500_clients` failed in 7 of 430 runs, and under the replay overlay with 4 of 250 values of `REPLAY_SEED`.
Each commit changes the schedules, so the gate could fail too.

**Cause.** With 500 clients the window was near 0.2, where a round lasts about 150 ms. A busy node raised it by at most a fifth per round, even with one request in progress.
So it gave single credits for up to 1.4 s after the overload. A client obeys its credits for another second, and shed the second of two concurrent requests.

**Fix.** A round with under 32 requests in progress may raise the window by half, as on an idle node. That adds under 16 requests. Other rounds keep the small step, because a fast one can be a gap in the background work.

| 250 seeds | Before | After |
|---|---|---|
| Last single credit after the overload, median and maximum. The test needs under 1,000 ms | 1,265 and 1,405 ms | 679 and 779 ms |
| Median refusals in the first two seconds, of 2,000 | 213 | 157 |
| Median goodput, of 4,000, and median p99 under overload | 3,953 and 58 ms | 3,954 and 58 ms |
| Failures | 4 | 0 |

**Wrong guess.** A client reports what it has shed with its next batch, so the reports of idle clients keep the credits for about 3 s. The window is large by then, and sheds nothing.

**Test.** `TestController_GivesSeveralCreditsSoonAfterAnOverloadOfABusyNode` had a window of 0.8 after one second.

---
kind: bug
area: retries
status: current
---
# A repeat got the response for another call's retry deadline

**Found by** a model that read the code. A unit test shows it; it was not run on real processes.

**How it can show.** On a shard with 32 writes in progress, a repeat [joins its pending original](overload-delay.md) and gets a copy of its response. If the original started within the
retention and the repeat after it, the repeat gets a definite decline [where it must get unknown](decline-in-grace-period.md). Its own earlier transmission can then outlast the record, and apply.

**Cause.** The comparison of the two requests is older than the retry deadline, and omitted it.

**Fix.** A request shares a response only with one that has the same retry deadline and time epoch. Another call joins only an abandoned original that has not been evaluated, and then takes its position.

| Option | Result |
|---|---|
| Join only equal deadlines | Rejected: a caller that times out and calls again would lose its position in the queue, which is the purpose of joining |
| Queue the other calls when the original ends | Rejected: the worker looks at the backlog only after a submission |

**Cost.** A second call whose original is still awaited, or already proposed, waits in the queue for its own evaluation.

**Tests.** `TestSubmitTask_GivesNoCallAResponseForAnotherRetryDeadline` and `TestStartTasks_StartsAnotherCallInThePositionOfAbandonedOnes`.

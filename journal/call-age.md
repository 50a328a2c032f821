---
kind: bug
area: retries
status: current
---
# A retry that was late by a step back applied again

**Found by** an independent check by a model, on processes with an adjustable wall clock.

**How it showed.** All nodes ran 10 minutes ahead. A command began an increment and was paused. All nodes restarted with correct clocks, a repeat applied the increment, and the command resumed
after that result had expired. The counter was 2.

**Cause.** The command had dated its retry deadline by the wrong cluster time. Only a rewind made a shard distrust such a deadline, and a shard logs none if its last entry precedes the new time.

**Fix.** Refusing a call that starts in the future is not enough: after a delay of about the step, the attempt looks new. So an attempt that is 30 s old or more carries `call_age_ms`, by its sender's monotonic clock.
The shard applies the limits of the retry deadline to that age too. The age is taken when the frame is written, so it includes a pause in the client's queue.

| Rejected option | Reason |
|---|---|
| Send no attempt after the deadline | Such an attempt can still find its result, which turns an unknown outcome into a definite one |
| Ask for the time before a late attempt, and lower the deadline | It needs a round trip, and relays hide the shard's time |
| A new time epoch at each start of all nodes | Every call with an unanswered attempt would end as unknown after such a start |

**What remained,** until [a later fix](held-calls.md). The age lacked time in a socket, a suspension of the client's machine, and a node's own attempts for HTTP and unary requests. Earlier releases neither send nor check it.
In those cases an attempt can apply again only if its delay equals the step within a grace period, and exceeds the rest of the retention.

**Cost.** Up to 6 bytes in attempts that are at least 30 s old. With correct clocks, it refuses only what the deadline refuses.

**Tests.** `TestCall_DatedBeforeAnUnloggedStepBackAppliesOnceAfterAnyDelay`, `TestCall_DatedBeforeAnUnloggedStepBackGetsNoResultOfALaterWrite` and `TestEncodeBatch_SendsTheCallAge`.

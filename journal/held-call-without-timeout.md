---
kind: bug
area: retries
status: current
---
# A held batch without a timeout applied again

**Found by** an independent check by a model, with raw frames on real processes.

**How it showed.** As in [held calls](held-calls.md), a later batch of a stream was held across a step back of 75 s. With `timeout_ms` the counter ended at 1, and without it at 2.
The Go client omits that field for a context without a deadline.

**Cause.** `admitExchange` ignored `sent_at_ms` for such a request. After a suspension of the client, all its batches look late, and it corrects that field only when a call with a deadline is refused.
A node that counted the delay would have refused the other calls for hours.

**Fix.** The node counts the delay for every request. If that takes a call without a timeout across a limit, it refuses the attempt as `unavailable`, which clients retry without a limit, and sets `draining`.
Every released client then closes the stream and opens another, whose estimate starts anew. The old stream keeps its estimate, so further held batches are refused too. The client needs no change.

| Rejected option | Reason |
|---|---|
| A new client corrects `sent_at_ms` for every call, and announces that | It needs a new field, and leaves released clients exposed |
| The client always sends a timeout | It leaves released clients exposed, and timeouts also steer admission and forwarding |
| The node resets its estimate after a refusal | The second of two held batches would apply |
| The node closes the connection | Its other writes would become unknown, and a suspended client cannot renew the expiry of those |

**Cost.** After a suspension that outlasts a call's grace period, a client reconnects to each node once. A shorter suspension counts toward the age of later calls without a deadline, as it did for those with one.
If less than 5 s of the grace period then remain, a call that waits in a forwarding node can end as unknown.

**Tests.** `TestStream_RefusesADelayedCallWithoutTimeoutAndDrains`, and the mutation `delay_counts_only_with_timeout`. The mode `no-timeout` of `test/repro/held_call_applies_after_step_back.py` ends with the counter 1.
The Go clients of 1e4daa5, 651ab25 and a6236d2 were patched so that `sent_at_ms` lost 40 s every 2 s. Each made about 30,000 increments without a deadline on five real nodes. None failed, the counters were exact, and the slowest took 140 ms.

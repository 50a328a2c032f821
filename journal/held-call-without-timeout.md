# A held batch without a timeout applies again (open)

**Found by** an independent check by a model, with raw frames on real processes.

**How it shows.** As in [held calls](held-calls.md), a later batch of a stream is held across a step back of 75 s. With `timeout_ms` the counter ends at 1, and without it at 2.
The Go client omits that field for a context without a deadline.

**Cause.** `admitExchange` ignores `sent_at_ms` for such a request. After a suspension of the client, all its batches look late, and it corrects that field only when a call with a deadline is refused.

**Why it is open.** If nodes counted the delay, they would refuse the calls of a released client for hours after its suspension. A fix is possible, and was not tried: a new client would correct the field
for every call and announce that in its requests. A deadline on the context avoids this case, and so does a retention that exceeds the step.

**Test.** `test/repro/held_call_applies_after_step_back.py no-timeout` is an expected failure.

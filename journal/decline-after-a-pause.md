---
kind: bug
area: retries
status: current
---
# A write applied after a paused node had declined its repeat

**Found by** an independent check by a model, on real processes of format version 4.

**How it showed.** A debit with a retention of 10 s was declined. After the retention, the caller sent it to node B, which was paused, and repeated it on node A, which had been paused since before the end of the retention.
A answered 412 from the old record. The record expired, B resumed, and the debit applied.

**Cause.** The shard [declines only a call that started within the retention](decline-in-grace-period.md). The start of a call is a [lower bound](request-dates-after-a-pause.md), which is right for
refusing late attempts and wrong here: A dated the repeat before the transmission that B held. I had assumed that the dates of two transmissions have the order in which they were sent.

**Fix.** The only upper bound that the shard knows is its present time. If it returns a stored decline, error or mismatch after the retention, it writes the record again with an expiry of one grace period from now.
Every earlier transmission has passed its retry deadline by then. The end of the retention stays, so calls that start later do not extend the record. An imported record gets the same extension once.

| Option | Result |
|---|---|
| Answer unknown whenever the present is after the retention | Rejected: a call that starts within the retention is promised the first result |
| Send an upper bound of the start with each request | Rejected: it changes the protocol, and the estimates of two clients are not ordered either |

**Cost.** Such a repeat writes one record, and its key stays in use for up to one more grace period.

**Tests.** `TestIdempotency_KeepsADeclineUntilEarlierTransmissionsHaveEnded` and `TestIdempotency_KeepsAnImportedMismatchUntilEarlierTransmissionsHaveEnded`.
On real processes, with two followers as A and B, the debit applied in two of two runs before the fix, and in neither of two after it.

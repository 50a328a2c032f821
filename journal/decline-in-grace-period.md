---
kind: bug
area: retries
status: current
---
# A write applied after its repeat was declined

An independent check by a model found this on real processes. The fix for [late requests](late-requests.md) caused it, and no release has it.

**How it showed.** A caller used a key again near the end of its grace period, over HTTP, on a node that was paused. It repeated the request on another node, and got 412 or 422 from the old record.
The record expired, the first node resumed, and 79 of 80 debits applied after that definite answer.

**Cause.** Only a router with an unanswered attempt of its own turned `is_past_retention` into unknown. I had assumed that whoever has such an attempt sees that field. An HTTP caller does not, and neither does a second call of the Go client.

**Fix.** The shard answers unknown in place of a stored decline, error or mismatch if the call started after the retention.

| Option | Result |
|---|---|
| Unknown for a stored success too | Rejected: a caller that repeats slightly late would go on until the record expires, and then pay twice |
| Convert the answer in the HTTP and unary handlers | Rejected: it misses separate calls of the Go client, and earlier clients |
| Include imported records | Rejected: they name no grace period, so a repeat within the retention could lose its first result |

**What remains.** An imported record, and a repeat on a paused node, still declined. [A later fix](decline-after-a-pause.md) covers both.

**Cost.** A key that is reused in its grace period gets unknown instead of a mismatch. Test: `TestIdempotency_DeclinesNoCallWhoseEarlierTransmissionCanStillApply`.

---
kind: bug
area: retries
status: current
---
# A node's local attempt escaped the limit of half of the retention

An independent check by a model upgraded only the leader of a cluster of release 1.0.0, stalled its followers, and paused it for 38 s. Ten HTTP credits with a retention of 5 s each applied twice, in 3 of 3 runs.

## Cause

While a leader may ignore the retry deadline, the router sends no attempt after half of the retention once one is unknown. But the node made its first attempt without the router, and merged the two outcomes only
afterwards. The router took its attempt for the first, and counted the time from then.

## Fix

The node passes the call's arrival and its unknown outcome to the router, for unary, HTTP and stream requests, also after a wait for memory. That costs one allocation per forwarded write with an idempotency key.

`TestForwarding_CountsHalfOfTheRetentionFromTheLocalAttempt` shows it.

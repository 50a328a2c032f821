---
kind: bug
area: retries
status: current
---
# A write started seconds after its timeout

An independent check by a model sent 1,000 transactions with large results and a deadline of 200 ms. Up to 262 started after it, by up to 2.3 s. Their callers had been told "unknown", so no answer was wrong.

A stream's request waited for result memory as long as the stream lived, and its negative remaining time was then rounded up to 1 ms. The wait now ends with the timeout, and every later local attempt checks it.
The cost is one timer per waiting request. Test: `TestStream_StartsNoRequestThatWaitedForMemoryBeyondItsTimeout`.

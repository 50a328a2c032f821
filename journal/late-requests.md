---
kind: bug
area: retries
status: current
---
# A late request applied again

An independent check by a model found four forms of this, each with a retention of a few seconds.

| Form | Result |
|---|---|
| A paused node reads an HTTP request 9 s late, after its caller has repeated it elsewhere | 160 of 160 credits applied twice |
| The body of a request arrives 6 s after its headers | 3 of 3 |
| The Go client of an earlier release retries after a partition of 4 s | 3 of 3 |
| Another caller reuses the key while the first call still retries | The applied call returned "not applied", 3 of 3 |

## Cause

A record counted only for calls that *started* within its retention, and a node dated a call from the moment at which it had decoded it. So a late request looked like a new call.
The shard ignored a record that it still stored, executed the request, and overwrote the record.

## Fix

- A record counts until it expires, whenever the call started. The promise was always "at least" the retention.
- A node dates a request from its headers, or from [before the pauses](request-dates-after-a-pause.md) of its process in the last 5 s of running time. A timer measures those. A request that was in a socket during a longer pause than the grace
  period has therefore passed its retry deadline, and ends as unknown.
- A stream's request without a retry deadline keeps its result for as long as its client may retry: its timeout, and at most 55 minutes.
- An attempt that arrives when its own record may have expired ends as unknown even if it finds a record, because that can be a later write's.
- The command line dates its call from before it connects. When a shard refuses a deadline, the Go client takes the call's age from its wall clock if that shows more, because its monotonic clock stands still while its machine is suspended.

The first rule created a new case, which I saw only when I checked "not applied" again. A call starts during the grace period, its first attempt is delayed, and its second finds the record. The caller gets the old result or
a mismatch. The record then expires, and the first attempt executes within its deadline. So the shard marks such a response with `is_past_retention`, and whoever has an unanswered attempt reports unknown.
Prolonging the record instead would let a caller that polls with one key keep it for ever.

`TCP_INFO` was not used. It has only the time of a connection's last segment, and a ping of gRPC would hide the age of the requests before it.

## What cannot be fixed

Take a request without a retry deadline: plain HTTP, unary gRPC, or an old client. Compare two histories. In the first, a caller sends it at time 0, something outside the node holds it until time T, and a repeat
executes at once on another node. In the second, only that repeat is sent at time 0, and a caller sends the same bytes at T as a new write, as it may once the record has expired. The nodes receive the same bytes
at the same times, so they act alike in both. The second must execute, or no key could ever be forgotten. So the first executes too.

Exactly this remains: the request reaches the node after the record's retention, and the shard after the record's expiry. A kernel's accept queue, and a stream that the node has stopped reading, count as outside, and so does a suspended machine.
A longer grace period moves the bound, and only a time in the request removes it. `test/repro/delayed_request_applies_again.py` shows it.

## Cost

A key stays in use for its grace period: 30 s to 55 minutes longer than before. The disk held the record that long anyway. A stream client that sends neither a deadline nor a timeout stores short-lived results for about an hour.
For 5 s after a pause that outlasts their grace period, a node ends new HTTP and unary writes as unknown.

## Tests

`TestIdempotency_CountsARecordUntilItExpires`, `TestIdempotency_GivesNoCallTheResultOfALaterWrite`, `TestPauseMeter_DatesRequestsBeforeRecentPauses`, `TestHTTP_CountsTheRetryDeadlineFromTheHeaders`,
`TestStream_KeepsAResultWhileAClientWithoutRetryDeadlineMayRetry` and `TestResultPastItsRetention_IsDefiniteOnlyWithoutAnUnknownAttempt`.

---
kind: bug
area: retries
status: current
---
# A refused attempt counted as unknown

**Found by** `TestClockStep_RepeatsNoPaymentAndFailsNoClient`, which failed in 4 of 12 runs, and in 2 of 12 with a trace of the client.

**How it showed.** After a start of all nodes with later clocks, the client's first write ended as unknown with "retry_deadline_ms is behind shard time", although no node had executed it.

**Cause.** The client sent the write to the former leader. A probe found the new leader 1 ms later, so the client withdrew the attempt and counted it as unknown. It then discarded the former leader's refusal,
which arrived 2 ms before the new leader's answer in one trace, and 1 ms after it in the other. A call with an unknown attempt may not take a new deadline.

**Fix.** A call counts its withdrawn attempts, and is no longer unknown once each has been refused. If the shard refuses its deadline while some are unanswered, it repeats the same request for about 2 s.

**Safety.** Each sent attempt gets at most one response. A late refusal proves what a timely one does: that this attempt had no effect. Any other response, a failed stream, or an unknown outcome of
another attempt leaves the call unknown for good.

**Wrong guesses.** Three recent changes to the router were suspected, and the traces pass through none of their new paths. Commit 96fa453 reordered the test, so that a read found the leader first, and its message says that no check was relaxed.
That was wrong, because the order hid this bug. The test has its original order again.

**Cost.** A call whose deadline has passed while a former leader is silent reports unknown about 2 s later.

**Test.** `TestSession_IsRenewedAfterAWithdrawnAttemptOnlyIfThatIsRefused`, with the mutation `withdrawn_attempt_counts_as_refused`.

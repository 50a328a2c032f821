---
kind: bug
area: retries
status: current
---
# A held call applied again after a step back

**Found by** the author of [the previous fix](call-age.md), by reading. `test/repro/held_call_applies_after_step_back.py` then showed it on real processes.

**How it showed.** An increment with a retention of 10 s began while all clocks were 75 s ahead. The nodes restarted with correct clocks, a repeat applied it, and the first call continued 64 s later.
The counter was 2 when a paused node, the first batch of a stream, a later batch, or the command line of release 651ab25 held the call.

**Cause.** After a delay of about the step, a wrong retry deadline looks right, and only `call_age_ms` shows the truth. That age covered only the monotonic time in one router.

**Fix.** Everybody who can measure a delay adds it. The Go client adds a suspension, by its wall clock. A node adds the time since the request may have reached its socket, or since its batch was sent,
before each local or forwarded attempt. A forwarding router continues the age instead of replacing it.

A node overestimates that delay after its own pause or its client's suspension. If only the delay takes a sender's call across a limit, the node therefore refuses the attempt, and the sender retries with its own age.

**A regression.** That refusal was first always `abandoned`, which a call without a deadline takes for an overload. An independent check by a model saw about 120 such calls fail after a pause of 35 s.
A pause now gives `unavailable`, which clients retry without a limit (`TestCheckDelay_ReportsAPauseOfTheNodeAsUnavailable`).

**The same mistake elsewhere.** A session call took the time epoch after a rewind if its monotonic age was below that of the epoch, also after a suspension. It now counts the suspension too. Only a unit test shows that.

| Rejected option | Reason |
|---|---|
| Every idle shard logs its time every 10 s, so that each step back becomes a rewind | Every idle replica would write and sync for ever |
| Each node stores its latest time, and results outlast it | After one start with clocks a year ahead, every result would be kept for a year. A limit leaves the bug beyond it |
| A node adds what its wall clock has gained | A forward step of its wall clock, which must go unnoticed, would end 5 s of HTTP writes as unknown |

## What remains

Take a shard that has no entry from the wrong time, and a step S. In one history, a call is dated at time 0 by a clock that is S ahead, and is held until time S by something that no participant measures.
In another, the clocks were always right, and a caller sends the same write at time S as a new call, after the result of its key has expired. The shard has the same log and receives the same bytes in both.
It must execute the second, so it executes the first. Only the first two options above would make the histories differ.

Three holders are not measured. A client of an earlier release sends no age. The first batch of a stream has no earlier one to compare `sent_at_ms` with, unless [a ping precedes it](held-first-batch.md). A node cannot tell its suspension from a step of its wall clock.

A call without a timeout was a fourth, and has [its own fix](held-call-without-timeout.md).

## Cost

A forward step of a client's wall clock by a grace period can end its calls in progress as unknown. For 5 s after a pause that outlasts their grace period, a node makes streams retry their writes.
Attempts carry the age from 1 s on instead of 30 s, and forwarded ones always.

## Tests

`TestHTTP_CountsTheCallAgeFromTheHeaders`, `TestStream_AddsTheDelayOfABatchToItsCallAge`, `TestEncodeBatch_SendsTheCallAge` and `TestRenewEpoch_CountsASuspensionOfASessionCall`.
The script's modes `node` and `later-batch` end with the counter 1.
An independent check by a model also made the command of 504bdeb apply a write twice by suspending it while it connected. With this fix, that call ends as unknown with the counter 1.

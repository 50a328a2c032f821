---
kind: bug
area: retries
status: current
---
# The Go client's first batch was not measured

**Found by** the author of [held calls](held-calls.md), and listed there as a remainder.

**How it showed.** A proxy held the first batch of a stream across a step back of 75 s, and an increment applied again after its repeat's result had expired.

**Cause.** A node compares `sent_at_ms` with the stream's fastest batch, and the first had none before it.

**Fix.** The router already sent a ping, and no request before the answer. That ping now has `sent_at_ms`, and the node measures pings too.
The router drops a connection that has not answered after 3 s, so the node underestimates a later delay by at most that. Earlier releases ignore the field in a ping.

**What remains.** A client that sends no such ping, as those of earlier releases, is still a known issue.

**Cost.** The delay of the first batch counts against its timeouts, as that of later ones did.

**Tests.** `TestDo_LetsTheNodeMeasureTheDelayOfTheFirstBatch`, and the mutation `ping_is_not_measured`. The mode `after-ping` of `test/repro/held_call_applies_after_step_back.py` ends with the counter 1.

---
kind: bug
area: retries
status: current
---
# A step of the wall clock within 5 s of a node's start ended its keyed writes as unknown

**Found by** an independent check by a model. A node's wall clock stepped beyond the grace period just after it had become ready. For 5 s, all its HTTP and unary writes with an idempotency key got `session_expired`.

**Cause.** A gain of the wall clock counts as [a suspension](suspension-before-first-deadline.md) as far as cluster time has gained too, over the last 100 samples. The samples before the first cluster time had a lead of 0, so it seemed to have gained decades.

**Fix.** The first cluster time fills the earlier samples, each less what the wall clock has gained since. Without that deduction, a suspension just before the first cluster time would not count,
and a request from before it could apply after the result of its repeat has expired.

**What remains.** A step in the 5 s before the first cluster time cannot be told from such a suspension, and still counts as one for up to 5 s.

**Test.** `TestPauseMeter_TakesOnlyAWallGainBeforeTheFirstClusterTimeForASuspension`.

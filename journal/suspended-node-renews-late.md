---
kind: bug
area: retries
status: current
---
# A suspended node renewed a retry deadline too late

**Found by** an independent check by a model, from reading. It was confirmed in a unit test only, because one process's monotonic clock cannot be stopped on a shared machine.

**How it shows.** A node reads an HTTP or gRPC write, and its machine is suspended. The caller repeats the write elsewhere, and that result expires. The node resumes, and the shard refuses the old
deadline and tells its time. The node dates the call anew, and the write applies again.

**Cause.** The node subtracted the call's age by its monotonic clock, which stands still during a suspension. The lead named only [undated calls](calls-dated-by-a-wall-clock.md), but every renewal had the mistake.
So had the test of whether a call has begun after a rewind, in the node and in the Go client.

**Fix.** A renewal adds what the wall clock has gained on the monotonic clock, as the Go client already did. The node counts that from 5 s of running time before it read the request, which
covers a request that was in its socket. The first deadline [seemed](suspension-before-first-deadline.md) to need no correction, because the node's cluster time has stood still too.

**Cost.** A forward step of the wall clock looks the same. If it exceeds the grace period, a call that needs a renewal ends as unknown if it was in progress or arrived within 5 s. Other calls are not affected.

**What remains.** A machine that resumes with a wall clock that has stood still too cannot know, and counts as a [delay outside the node](late-requests.md#what-cannot-be-fixed).

**Tests.** `TestRenewDeadline_CountsASuspensionOfTheNode` and `TestRenewExpiry_CountsASuspensionAfterTheStartOfTheCall`.

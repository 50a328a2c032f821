---
kind: bug
area: retries
status: current
---
# A request that waited across a pause was dated too late

**Found by** an independent check by a model, of the fix in [late-requests.md](late-requests.md).

**How it showed.** A request waited in the socket of a paused node, while its caller repeated it on another node with a short retention. After the pause it applied again.

**Cause.** The node dated a request at the present less its recent pauses. That counted one whole timer interval of each pause as running time, and also all running time since the pause.
A request that had arrived at the start of the pause was dated 250 ms late after the first sample, and up to 4.75 s late after the following ones. Its retry deadline could then outlast the repeat's record.

**Fix.** While the ring of samples contains a pause, the date stays one interval before the sample that precedes the first pause. A pause is a gap of more than two intervals.
Without one, the date is one interval before the latest sample, which covers a shorter gap.

The interval is now 50 ms instead of 250 ms, and the ring still covers 5 s. A date that is too early is safe, but keeps a call from [taking a new epoch](first-write-after-step-back.md).
Always using the oldest sample was rejected for that reason.

**Cost.** An idle node has 20 timer events per second instead of 4. For 5 s after its timer was over 50 ms late, a node retries a write without a retry deadline for up to 5 s less, of at least 30 s.

**What remains.** A request that the node reads more than 5 s of running time after the pause counts as held outside the node.

**Tests.** `TestPauseMeter_DatesNoRequestAfterItsArrival`. `TestPauseMeter_DatesRequestsBeforeRecentPauses` expected the date to advance after a pause, which is the bug, and now expects it to stay.
The check's script was lost, so the fix was not confirmed with it.

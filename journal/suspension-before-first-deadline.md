---
kind: bug
area: retries
status: current
---
# A suspension before the first retry deadline applied a write again

**Found by** an independent check by a model, on a real process whose monotonic clock it had set back during a pause.

**How it showed.** A node read the headers of an increment and was suspended for 57 s. The caller repeated the write elsewhere, and the body arrived 4 s after the node had resumed. The counter was 2.

**Cause.** The first deadline was the node's cluster time minus the monotonic age. Cluster time makes up for a suspension after 2 s, but that age does not.
The wall clock's earlier lead was also read after the body, so a renewal missed a suspension that was over 5 s ago.

**Fix.** The node takes the leads of the wall clock and of cluster time with the headers. The first deadline counts what both have gained since. Either one alone would end new writes as unknown after a step
of the wall clock or after `accept-clock`.

**Cost.** If both step forward by a grace period within 5 s, or the wall clock does so within 5 s of the node's first cluster time, its new HTTP and unary writes can end as unknown for the rest of those 5 s.

**Test.** `TestFirstDeadline_CountsASuspensionThatClusterTimeHasMadeUpFor`.

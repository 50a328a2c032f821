---
kind: bug
area: client
status: current
---
# The Go client kept a draining stream that had become silent

**Found by** an independent check by a model of the [fix for held calls without a timeout](held-call-without-timeout.md), on real processes.

**How it showed.** A node set `draining` after a suspension of the client, and a proxy then held that connection for 30 s. With one node, a call stalled for all of that time and ended as unknown. It now takes 3.3 s.

**Cause.** Only an unanswered ping replaced a connection, and a draining stream carries none. The stream of a stopping node had the same gap if its machine vanished before the stream ended.

**Fix.** The timer that bounds the wait for a stream's first message also bounds each silence of a draining stream.

**Cost.** A call that waits on such a stream for 3 s without any message is retried on the next one. Released clients keep the gap.

**Test.** `TestLink_ClosesADrainingStreamThatStaysSilent`.

---
kind: bug
area: overload
status: current
---
# A node whose memory for requests was full gave no credits

**Found by** an independent check by a model, whose overload of one copyset had no refusal at all.

**How it showed.** Five nodes with `--memory-budget 512MiB` shared one core, and 60 Go clients offered 250,000 increments/s. Each row is one run on a busy host.

| Build | Timeouts in 8 s, with a timeout of 2 s | Longest latency in 20 s, without a deadline |
|---|---|---|
| `992f56b7` | 13,600 | Not run |
| Before | 364,000, and 0 with 4 GiB | 44 s, and still growing, without a refusal |
| Every wait for memory counts | 0 | 1.1 s |
| It counts above a quarter of the timeout, or 2 s | 0 | 2.5 s |
| The same with 10 s, as now | 0 | 11 s |

**Cause.** The budget held less than the 0.5 s of backlog that [the rule](one-admission-rule.md) requires, and less than the fixed limits. The rest waited in paused sockets.
A delay in sockets counted only since the event loop last had no input, and a paused socket is no input.

**Fix.** A framed connection sums its waits for memory, up to its present transit delay. That part counts under credits, and otherwise above a quarter of the request's timeout, or 10 s.

**What failed.** Counting every wait refuses a burst or the start of a closed loop, which is read gradually and so seems to grow: 322 of 3,000 writes in the test below.
With 2 s, a closed loop of 256 KiB values got credits on real nodes, although its timeout was 30 s.

**Cost.** Such a node begins its credits later than one with enough memory, and then refuses the whole backlog of its sockets.

**What remains.** A backlog in the client, behind a full socket, is not visible to the node. One client without deadlines was bounded only by its own memory limit, at 1.9 s.

**Tests.** `TestOverload_CausesNoTimeoutWhileRequestsWaitForMemory` had 7,719 unknown outcomes before. `TestOverload_IsNotInferredFromABurstThatWaitsForMemory` covers the threshold.

---
kind: bug
area: consensus
status: open
---
# A distant node fails the probe of its client address

**Found by** an independent check by a model, on real processes, with a proxy that delays each direction and each new connection.

**How it showed.** With TLS and a round trip of 260 or 280 ms, a node logged "the node cannot serve", because "no peer reaches this node's client address". At 150 and 200 ms it did not. Release `992f56b7` reaches the same verdict.

**Cause.** A peer's [call back](unfit-nodes.md) has 1 s on a new connection. By our count it needs four round trips: TCP, TLS, the HTTP/2 preface and the call.

**Option, not built.** Scale both timeouts of a probe with the measured round trip. A longer constant would delay the verdict on [an unreachable leader](unreachable-leader.md) beyond 5 s.

**Test.** `test/repro/distant_node_cannot_serve.py` is an expected failure.

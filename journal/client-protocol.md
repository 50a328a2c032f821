---
kind: decision
area: client
status: current
---
# The framed client protocol

A gRPC stream crosses three goroutines in each direction, and an event loop cannot serve it. The framed protocol carries the same batches with
a length prefix.

| Question | Options | Choice |
|---|---|---|
| Address | A port of its own; a TLS protocol name; the first byte after the handshake | The first byte, read inside gRPC's handshake hook. No address, certificate or firewall changes, but a proxy must pass plain TCP |
| How a client knows | Try and fall back; a field of the routing | The field, set from format version 2, when no node can be older |
| Batching of responses | The timer of gRPC streams; the end of the loop's cycle | The cycle, which needs no timer |
| Memory | A second implementation; the stream's charges | The same charges. Where a stream would block, the socket pauses and a goroutine waits |

It was not measured alone. With the rest of the write path, 2,000 clients at 27,800 writes/s on 5 nodes cost 150 to 156 µs of server CPU per write,
against 461 to 516 at `9f1453e` (three alternating runs). Its first version dropped each socket's buffer above 16 KiB, which was a sixth of a leader's
allocations; the buffers are now pooled. The client's adaptive limiter stays, because the protocol has no credits.

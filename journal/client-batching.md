---
kind: decision
area: client
status: current
---
# Batching requests on client streams

## Problem

At 250,000 writes/s over 45 nodes, a node gets one request every 180 µs. A gRPC message costs far more than a request in it. `BenchmarkSubmit` (`internal/server`, `-cpu 1`, `GOGC=400`, TCP, a mock node; client and server together, on a shared host with a load average of 80):

| Requests per burst | CPU per request | Allocations per request |
|---|---|---|
| 1 | 31.8 µs | 38 |
| 8 | 5.9 µs | 16 |
| 64 | 2.3 µs | 13 |
| 1,024 | 1.7 to 2.2 µs | 13 |

Unbatched, the API alone would use the whole budget of 30 µs per write.

## Options

1. **Batch whatever arrives during the previous send.** This was the first plan. `SendMsg` only queues for gRPC's writer goroutine and returns, so hardly anything arrives meanwhile: about 2 requests per message, below.
2. **A minimum interval between sends.** Not built. It needs a test for "under load", and any threshold is wrong for someone: 8 closed-loop readers with a latency of 100 µs would lose most of their throughput to an interval of 1 ms.
3. **Send when the queue holds a fraction of the stream's unanswered requests**, with a timer of 1 ms as a limit. Chosen. By Little's law the wait is that fraction of the request latency at any rate, and a stream with few requests never waits. The server applies the same rule to responses (`rpc.BatchTrigger`).

`payments` at 25,000 writes/s on 5 nodes and 167 shards, which is about the per-node rate of the target. Three alternating rounds on a shared host with a load average of 40 to 46:

| Divisor | Requests per message | Write p50, ms | Client process CPU, µs per request |
|---|---|---|---|
| None (option 1) | 2.0, 2.1, 2.6 | 4.7, 5.4, 12.9 | 52, 44, 33 |
| 8 | 5.6, 7.1, 3.5 | 6.8, 9.6, 4.7 | 32, 29, 51 |
| 4 | 5.3, 7.7, 8.0 | 3.8, 5.6, 6.3 | 46, 39, 37 |
| 2 | 12.1, 8.2, 7.7 | 9.9, 4.5, 5.0 | 27, 40, 53 |

Only the batch size is a result. Latency and CPU follow the other load on the host more than the divisor, and the client's CPU includes the load generator. With the first table, 2 against 7 requests per message is about 11 µs per request. 4 was chosen because it bounds the added wait at a quarter of the latency per direction. It has not been tuned on a quiet host.

## Other decisions

- `Submit` encodes the request at once. The sender then only concatenates bytes, the caller may reuse its request, and a timeout cannot race with marshaling. The session and each attempt's ID are appended as further protobuf fields, since the last occurrence wins.
- One sweep every 20 ms over the shards that have requests, with bounded work, replaces a timer and a context callback per request.
- Decoding is 27% of the benchmark's profile, mostly one allocation per nested message. A decoder with slabs could save perhaps 0.4 µs per request. Not built: it would duplicate generated code for 1% of the budget.

## Limit

Batching needs several unanswered requests per client and node. 2,000 clients on 45 nodes have less than one, so each request pays for its own messages, and they hold 90,000 connections. On 5 nodes (10,000 connections) the client process reached 1.3 GB during the retry storm of [client-failover](client-failover.md). Sending each such client's traffic through one node would restore batching for the price of a hop. That is not built, because a client cannot tell that it is one of thousands.

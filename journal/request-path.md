---
kind: decision
area: server
status: current
---
# One request path for four protocols

**Problem.** A stream's request ran through `exchange`, a state machine that never blocks. A unary or HTTP request ran through a
blocking loop in `server.go`. Each had its own renewal of the retry deadline, wait for memory, forwarding and merge of outcomes.
An admission controller or a new operation would have needed both, and the two had already diverged.

| Option | Result |
|---|---|
| One function that decides the next step, with a blocking and a non-blocking driver | Shares the decision, but each step is still written twice |
| Run a unary request on the goroutines that reply, as on a stream | Puts its forwarding on the workers. Its timeout would race with every step, and need a lock or a state word per exchange |
| A unary call is a batch of one exchange, and its replies are posted to the handler's goroutine | Chosen. One state machine without a lock. A stream pays a few branches on a pointer that it has already loaded |

**Wrong guess.** The first plan forwarded every request with `Router.Submit`. The router notices the end of a context only in a sweep,
which takes 20 ms or more and visits part of the calls. An HTTP `timeout` would have been answered late, so a unary call uses `Router.Do`.

The router keeps its own retries, because the Go client shares them. For the server it is one step, which gets the history of the call.

**What still depends on the protocol.** Each is a documented behavior, and one condition in the shared code.

| | Stream | Unary and HTTP |
|---|---|---|
| Without a deadline | No timeout locally, and 5 s for forwarding | 5 s, which starts again with each repeated attempt |
| The local node does not answer | The client times out | The server answers `timeout` |
| Skips a node that has just named another leader | No | Yes |
| Extends the retention of an undated request | Yes | No |

**What changed.** Where the copies differed without a reason, a unary call now does as a stream did.

- Once forwarded, it stays with the router. It used to try the local node again after a renewal or a wait for memory, and to count in
  `onelog_api_forwarded_total` each time.
- An attempt that was dated 0 cannot have taken effect, and no longer makes the outcome unknown.
- The duration of a unary gRPC call includes the reading of its message, as that of an HTTP call did, and is recorded for invalid calls too.

The tests of `exchange_test.go` that run through all four protocols pass before and after the change.

**Cost.** The machine had 32 cores and a load of 13 to 45 from other work, so latencies show nothing and CPU times vary by 10%.
"After" also has the move of `node/health`, the only part of [the division of `node`](node-packages.md) on the write path. The runs alternate.

| Measurement | Before | After |
|---|---|---|
| `payments`, 40,000 writes/s, server CPU per write | 27.1, 28.2, 28.5, 28.4 µs | 24.9, 27.7, 29.4, 29.4 µs |
| The same over HTTP, 5,000 writes/s | 313, 293, 295 µs | 309, 288, 339 µs |
| `BenchmarkSubmit/burst=64`, per request | 13 allocations, 1,522 bytes | 13 allocations, 1,522 bytes |

The command was `GOMAXPROCS=2 bench/run.sh --nodes 3 --replicas 3 --shards 32 --keys 100000 --rate 40000 --duration 12s -- --workers 1`.
The means for streams differ by less than 1%, but these runs could not resolve 3%. The rate at saturation was not measured.

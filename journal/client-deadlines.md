---
kind: decision
area: client
status: current
---
# The data path retries until the caller's deadline

## Problem

Intermittent tests showed that the product gave up long before its callers did. Users met the same errors after a stall of their disks or hosts.

| Event | Result |
|---|---|
| All disks stall for 2, 6 or 20 s, under 100 increments/s with a deadline of 60 s, in simulation | 152 of 600, 152 of 1,000 and 142 of 2,400 failed as `throttled` |
| Only the flushes stall, for 6 s | 577 of 1,000 failed in the same way |
| Unary and HTTP increments with a timeout of 60 s, all disks stall for 20 s | 13 of 240 failed |
| `put`, `get` and `incr` with `--timeout 40s`, during a restart of 2 s or a pause of 14 s | All six failed in `client.New` |

None of them fails now. `internal/testkit/sim/deadline_test.go` has the simulations.

## A throttled shard is unavailable

A leader refuses as `throttled` once it has taken no write for 1 s. That had the code `overloaded`, which the client retries 5 times within about 300 ms.

| Option | Result |
|---|---|
| Answer `unavailable` only for a stalled log | Rejected on paper. It misses the stalled flushes, which failed most writes, and a leader does not know why its followers are throttled |
| Keep the code, and let the Go client retry this reason | Rejected on paper. A node does not forward after `overloaded`, so HTTP and gRPC callers would still fail at once |
| Give `throttled` the code `unavailable` | Taken |

**The cost:** the writes of a shard that cannot flush at all now fail at their deadline, not at once, and use the client's `MaxOutstandingBytes` meanwhile. Other shards keep their share of that.
In one run of `held-flush` for 30 s at 3,000 writes/s, on a busy host, their p99 was 12 ms during the fault and 18 ms before.

The first version retried each waiting write every 240 ms on average. By arithmetic, 6,000 writes/s with a timeout of 10 s would fill a shard's window of 8,192 calls, and cause 34,000 refusals/s per client.
The client now holds the writes, and sends one every 200 ms. It also keeps the leader, which other transient errors make it forget, so reads are not delayed.

## A stall is no slowdown

The [limiter](overload-delay.md) waits 3 s before it takes a slowdown for an overload. A stall extended one window, which supplied those 3 s by itself and diluted the measured capacity. In the queue model,
a stall of 2 s at 20% load, followed by one second at 5% speed, had 2,025 refusals. A window longer than 600 ms now restarts the detection, and the model has none for stalls and freezes of 2 to 20 s.

**Failed attempts.** Skipping that window alone broke the test of an outage at 95% load, whose backlog must be cleared by refusals: detection took 3 s longer, and 11,538 requests were refused after the test's 5 s.
A server that finishes its usual arrivals has not slowed down, so that case now needs only 600 ms. It still had 2,368 late refusals while the window in which the stall began counted as growth.

With real processes, 3 nodes, 2,000 writes/s for 60 s, a timeout of 60 s and 8 disk stalls of 6 s, on a host with a load average above 100:

| Version | Refused requests, of about 150,000 |
|---|---|
| Before, one run | 25,728: 17,906 `throttled` and 7,822 `client_backlog` |
| After, one run | 507 `client_backlog` |
| After, eight more runs of 45 or 70 s with 8 or 9 stalls | 8 `client_backlog` in one, and none in seven |

Freezes of all processes for 6 s, under the same load, caused no refusal before or after, in one run each.

**What remains.** The run with 8 refusals was traced. A shard's reads did not stop, but finished at a fifth of their arrival rate for 3 s, with 326 waiting. To the limiter that is a lasting slowdown. A longer delay than 3 s
was rejected on paper, because it would also delay the refusals after a loss of capacity at peak load.

## Connecting

`client.New` runs the whole discovery in `retry.Run`. A loop per endpoint was rejected on paper: it notices a restart beside a silent endpoint up to 3 s sooner, but the comparison of the endpoints' clusters would be stale after an outage.

An attempt is final only if every endpoint has failed permanently. gRPC keeps only the text of a connection's failure, so `rpc.IsConfigurationError` matches texts, and tests make the libraries produce the main ones. An unknown host name is
retried, because the name of a starting node often appears late. Two process IDs behind one node's addresses mean a copy only if the first still answers afterwards, since a restart between the two calls looks the same.

A pause of the client used up the 3 s for which it waits for the other endpoints, so endpoints of two clusters went unnoticed. An incomplete round that took longer than it can is now repeated.

## The fixed timeouts

| Timeout | Decision |
|---|---|
| 5 s for a forwarded request of a stream | It capped `timeout_ms`, and is now only the default. The Go client sets 5 s itself through a relay, or it would never leave a relay that has lost the leader too |
| 1 minute for a wait for memory | It capped the deadline, and is now only the default. HTTP parses `timeout` before the body for that |
| 2 s without progress on a connection that starves others | After a pause of the node all such timers expired at once. The time is now 8 ticks, and a pause counts as one |
| 5 s for a unary or HTTP request without a deadline | Kept: it is the documented default, and any deadline replaces it |
| Discovery 10 s, connecting 3 s, pings, keepalives, the check of a caller 1 s, the refusal of a framed connection 1 s, the drain 2 s | Kept: each bounds one attempt, and the client or the forwarder repeats it |
| HTTP: headers 10 s, a transfer 30 s, discarding a refused body 2 s | Kept: they bound what a client can hold. They do not cover the wait for a shard |

A write without an identity still ends as unknown if its commit stalls for 2 s. Keeping it until its deadline would hold the worker's admission limit, and a leader with a stalled log gives up its leadership anyway.

## A deadlock that the 5 s had hidden

Without the cap on forwarding, `test/limits` hung under disk stalls, in its first such run, with the pools for input and requests full on all three nodes. A request holds memory while it is forwarded, and its copy waited for
the same pools on the leader, which were full of requests that this node was forwarding, some to itself. The timeout had broken that cycle, and the test's retries had hidden the timeouts. Unary calls with a long deadline could always meet it.

Streams of nodes now have pools of their own, a quarter as large. Their requests are never forwarded again, so no wait is circular. A directed test deadlocks without them. Their size was not tuned, and the throughput of large
forwarded values was not measured. Restoring the cap was rejected: it ignores the deadline, and leaves the deadlock to unary calls.

By reading, the limit of connections has the same shape: while every connection of a node is busy forwarding, a new connection of a forwarder waits. That lasts until the callers' deadlines, and is not fixed.

## Tests

`test/limits` repeated a request up to 5 times after a timeout or a change of leader, which could hide a lost response. Its requests now carry the test's deadline. It repeats only a refusal by the limiter, which is a
correct answer to its bursts on a slow machine, and on a stream only after all responses have arrived. It passed on two shared cores with 40 freezes of 6 s, in one run before the separate pools.

---
kind: decision
area: overload
status: current
---
# Credits instead of an admission ratio

[One rule](one-admission-rule.md) has since replaced the conditions for the start and the end of a limit.

## Problem

With [the ratio](overload-goodput.md), real processes at three times the capacity kept 36 to 100% of their goodput, at a p99 of 163 to 1,360 ms. Its model had predicted 98%.

1. **A ratio bounds a rate, and the latency follows from the requests in flight.** During a stall of 100 ms, clients went on sending. The node then cut the ratio from a throughput that the stall had lowered, and idled.
2. **Reads took the capacity.** They had a ratio of their own, and were fast enough to be never shed. One run finished 37,000 writes/s and 58,000 reads/s of a mix that has 4 writes per read.
3. **`--cpus 1` gave the runtime one processor.** Each step of a commit then waits for a time slice of a flush or of the collector.

## Options

| Option | Outcome |
|---|---|
| The ratio, `b51752ea` | The figures above |
| Credits that are granted one by one, as in Breakwater | Not built in that form. 2,000 clients share about 500 credits per node, so most grants would need a message |
| One window for all clients, and a pause after each response for a window below 1, as in Swift (SIGCOMM 2020) | **Taken.** It needs no message, no report of demand and no estimate of the capacity |

## Steps

`bench/overload.sh` with `--warmup 3s --baseline 2s --duration 6s`, on an idle host with 32 cores, one run each. The first table's capacity was measured over 2 s, and is too high by about a tenth.

| Clients | Processors of the runtime, on one core | Target, ms | Capacity, writes/s | Goodput | p50 and p99, ms |
|---|---|---|---|---|---|
| 60 | 1 | 18 | 123,000 | 55% | 25, 118 |
| 60 | 2 | 18 | 166,000 | 92% | 30, 127 |
| 60 | 4 | 18 | 162,000 | 73% | 29, 217 |
| 60 | 2 | 10 | 156,000 | 81% | 18, 52 |
| 2,000 | 1 | 18 | 107,000 | 87% | 440, 2,020 |
| HTTP | 2 | | 22,000 | 97% | 43, 222 |

These had two processors, a cut only after two slow rounds, and the time in the handler for HTTP.

| Clients | Target, ms | Goodput | p50 and p99, ms | Leader moves under overload |
|---|---|---|---|---|
| 1 | 16 | 143% | 29, 770 | 237 |
| 60 | 16 | 114% | 33, 131 | 8 |
| 60 | 22 | 87% | 40, 446 | 229 |
| 60 that retry | 14 | 93% | 40, 102 | 9 |
| 2,000 | 20 | 66% | 86, 424 | 231 |
| 2,000 that retry | 28 | 69% | 66, 196 | 0 |
| HTTP | 25 | 116% | 32, 127 | 0 |

Three changes followed, which were not measured apart.

- The worst runs were those in which leaders spread late. Each new leader's node then built 500 ms of backlog before it set credits. Clients now report `has_credits`.
- The lowest latency rose by 1 ms per 100 ms, and so followed the queue: a target of 16 ms had become 33. It no longer rises under credits.
- With 2,000 clients a node alternated between idle rounds and long queues. The pause was a multiple of the request's own latency, as in Swift, and is now one of the target.

On `dc2f3523`, with a fixed base latency and a pause equal to a target of 18 ms, one run each had 129% and a p99 of 144 ms from 1 client, 73% and 87 ms from 60,
and 55% and 326 ms from 2,000. That tuning lowered the goodput with the p99. Its parts were not measured apart.

## Wrong guesses

"Model" is that of `internal/admission/controller_test.go`.

| Guess | What happened |
|---|---|
| End the credits when no client reports shed requests | A client without credit sends no batch. The credits ended while its backlog drained, again and again |
| A fixed target suffices | After commits became 150 ms slow, the model's goodput was 19%. A target that rose if cuts only left the node idle gave 95%, and was later replaced |
| Any latency that cuts do not lower is no queue | A real run with 2,000 clients raised its target to 155 ms during the onset, and stayed overloaded. The node must also be idle |
| On a busy host the lowest latency is the base | A run kept 42% at a target of 17 ms, with its worker idle for 35% of the time. Time in a node that is not busy is now discounted |
| Add the requests of stalled shards to the first window | A flood's own backlog looked stalled, and a single client beside a failed shard got no credit at all. Requests now stop counting with age |
| Keep an unused window for 3 s, to bridge gaps | Each small stall shed a request and renewed it, so a quarter of the capacity had errors |
| Start at any surge with 100 ms of backlog | A closed loop then started under credits, and never left them |
| Give flushes a normal priority at saturation | No gain in one pair of runs on a busy host |
| The capacity is what a closed loop gets | It had inherited the credits of the preload, which made the goodput 100% by construction. The generator now waits for their end, and the scenario reports refusals in that phase |

## Where the time goes

The profiles are of the nodes' cores, for 3 s of the overload, on `c8084187`. The cores were 95 to 99% busy with any number of clients, and the generator used 3 to 10 of 27 cores. No run of 2,000 clients
was limited by refusals, credit frames or idleness.

| Load | Writes/s | Sockets and decoding | Worker and flushes | µs per write, for each |
|---|---|---|---|---|
| 2,000 clients that retry, closed loop | 133,000 | 39% | 53% | 15 and 20 |
| The same under credits | 75,000 | 46% | 46% | 31 and 31 |
| 60 clients, closed loop | 148,000 | 23% | 50% | 8 and 17 |
| The same under credits | 132,000 | 27% | 57% | 10 and 22 |

**Short queues had made the batches small,** both the messages of clients and the entries of shards. And **the tail came from throttling:** a flush needs 14 to 25% of the core, and a thread of low priority gets under 10% of a full one.

These runs had `--warmup 2s --baseline 1s --duration 7s`, two at a time on 32 cores, and a target of 30 ms unless it is given. Each is one run, and the capacity of one build varied from 96,000 to 165,000 writes/s.

| Clients | Change | Goodput | p50 and p99, ms | µs per write, and in the closed loop | Waits for throttling |
|---|---|---|---|---|---|
| 1 | None | 85% | 36, 244 | 26, 22 | 404 |
| 1 | Flushes at normal priority | 103% | 39, 115 | 23, 23 | 0 |
| 1 | The worker takes tasks every 15 ms | 121% | 44, 205 | 17, 20 | 941 |
| 1 | Both, and four processors of the runtime | 101% | 41, 116 | 20, 21 | 0 |
| 60 | None | 108% | 48, 185 | 47, 50 | 33 |
| 60 | Tasks every 15 ms | 113% | 42, 120 | 45, 51 | 0 |
| 60 | That, and normal priority | 116% | 46, 118 | 36, 43 | 0 |
| 60 | A client fills its batch for up to 15 ms | 150% | 63, 569 | 19, 30 | 882 |
| 60 | That, tasks every 10 ms, target 25 ms | 128% | 46, 146 | 28, 37 | 133 |
| 2,000 | None | 78% | 47, 161 | 70, 54 | 0 |
| 2,000 | Tasks every 15 ms | 83% | 65, 383 | 62, 52 | 0 |
| 2,000 | That, three credits between pauses, batches of 20 ms, target 25 ms | 100% | 56, 178 | 54, 56 | 0 |
| 2,000 | Four credits, batches of 30 ms, four processors, normal priority | 101% | 109, 696 | 48, 51 | 0 |

Taken: tasks and batches every 10 ms, normal priority at a utilization of 90%, and a target of 25 ms. Three credits between pauses were not. They make a round three times as long, the mock node with
500 clients then had a p99 of 392 ms, and one real run still shed 5 s after the overload. The change was `max(window, 3)` credits, and a pause that each response extends by `target * (1/window - 1/3)`.

In three of these runs one node had raised its target to about 57 ms, after a single slow round with few requests. That now takes 600 ms of such rounds.

### The result, and what stands in the way

These are runs of `8780305b` with the flags of `bench/overload.sh`. Those with 1 or 60 clients and no retries, and those over HTTP, ran two at a time on 16 cores each. All were verified, with no unknown outcome, no election, and no error 5 s after the overload.

| Callers | Capacity, writes/s | Goodput | p50 and p99, ms | Longest wait, ms | Goodput and p99 of `c8084187` on such a host |
|---|---|---|---|---|---|
| 1, two runs | 218,000; 123,000 | 95%; 155% | 40, 128; 36, 228 | 697; 692 | 97%, 120 |
| 60, two runs | 159,000; 111,000 with refusals | 99%; 184% | 49, 146; 49, 156 | 411; 450 | 89%, 78 |
| 60 that retry | 131,000 | 132% | 58, 131 | 300 | No valid run |
| 2,000 | 99,000 | 81% | 46, 162 | 636 | 65%, 426; and 104%, 194 of a capacity with refusals |
| 2,000 that retry | 99,000 | 69% | 57, 172 | 524 | 56%, 133 |
| HTTP | 24,000 with refusals | 107% | 38, 135 | 878 | Not run |
| HTTP that retry | 24,000 with refusals | 103% | 41, 635 | 1,943 | 112%, 606 |

**No kind of caller meets the p99 of 100 ms, and 2,000 clients miss the goodput.** With 60 clients these changes bought goodput with latency. With 2,000 the rate hardly rose: their share did because that day's capacity was lower.

- The cores of the runs with 60 clients were 91 to 95% busy, where the weighting by utilization already raises the target by up to half. Their p50 is twice the target.
- A worker's cycles take over 20 ms about seven times per second, and up to 180 ms, because it shares one core and two processors of the runtime with the flushes, the collector and a client loop.
  With four processors one run had under two per second, of at most 37 ms. But `GOMAXPROCS` is what enforces `--cpus`.
- 2,000 clients send one request per message, and the sockets then take half of the core.
- A closed loop still fell under credits in one of seven measurements with Go clients, at 111,000 writes/s against 131,000 to 159,000.

## What separate machines showed

| Finding | Cause | Change |
|---|---|---|
| A node served 10 to 100 requests/s for 70 s, with a worker that was 25% busy | Commits took longer than the target, so the window fell to its minimum. The escape for an idle node needed further cuts | A latency counts with the tenth power of the utilization, and not with under 32 requests in progress. The model with 10 clients went from 19% to 87% on an idle node, and from 0% to 27% on a busy one |
| A node with saturated table readers refused 500,000 requests/s | Probably a target above the 500 ms at which the node refuses. Each refusal returns its credit at once | Such a refusal pauses the client, and readers and client loops count as utilization. The model's refusals fell from 125,000 to under 2,000 |
| Clients shed 1% of a load that the fleet could serve | The jitter of the network exceeded the target | The same weighting by utilization |

The first of these nodes also got full batches from clients that should have had one credit. Repeats with an unknown outcome, which are never shed, would explain that. It was not traced.

**The cost:** an overload that is bound by the log's disk, with idle cores, now has a mean latency of up to 333 ms, instead of 57.

**Wrong guesses.** A least window of 64 requests times the largest client's share gave 500 clients a p99 of 101 ms, because that share is a noisy maximum. Counting late refusals as slow results
left two thirds of them. And `transfer-hot --rate 0` with 65,536 in flight does not wait for seconds: its generator repeats refused calls, and measures from the first attempt. On five busy nodes its p99 was 14 s, and that of the last attempts 93 ms.

## HTTP callers that retry

A pool of 3,000 connections at 30,000 writes/s is 100 ms by Little's law, so a lower latency requires that some connections are held. A caller that repeats a held request has waited for 0.5 s or more, and over 1% of its accepted writes are such repeats.

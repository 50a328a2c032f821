---
kind: decision
area: overload
status: current
---
# Credits instead of an admission ratio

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
| A fixed target suffices | After commits became 150 ms slow, the model's goodput was 19%. The target now rises if cuts only leave the node idle, for 95% |
| Any latency that cuts do not lower is no queue | A real run with 2,000 clients raised its target to 155 ms during the onset, and stayed overloaded. The node must also be idle |
| On a busy host the lowest latency is the base | A run kept 42% at a target of 17 ms, with its worker idle for 35% of the time. Time in a node that is not busy is now discounted |
| Add the requests of stalled shards to the first window | A flood's own backlog looked stalled, and a single client beside a failed shard got no credit at all. Requests now stop counting with age |
| Keep an unused window for 3 s, to bridge gaps | Each small stall shed a request and renewed it, so a quarter of the capacity had errors |
| Start at any surge with 100 ms of backlog | A closed loop then started under credits, and never left them |
| Give flushes a normal priority at saturation | No gain in one pair of runs on a busy host |
| The capacity is what a closed loop gets | It had inherited the credits of the preload, which made the goodput 100% by construction. The generator now waits for their end, and the scenario reports refusals in that phase |

## HTTP callers that retry

A pool of 3,000 connections at 30,000 writes/s is 100 ms by Little's law, so a lower latency requires that some connections are held. A caller that repeats a held request has waited for 0.5 s or more, and over 1% of its accepted writes are such repeats.

# Overload: bounding the queue by its own speed

## Problem

At three times capacity, goodput and memory held, but accepted writes had a p99 of 1 to 2 s and refusals took up to 0.5 s. A worker
admits 16,384 requests whatever its speed. A lower constant would refuse the burst after a failover, and would be wrong for any other
machine.

## Design

`internal/admission` applies Little's law per shard. A backlog that the shard cannot finish in 200 ms, in three windows in a row, is
overload. The limit is then what the shard finished in the last window. Until then any burst is admitted. A window in which nothing
finishes is extended, so a stall of any length counts at most twice and causes no refusal.

The state is per shard because a limit per worker would let one hot shard fill it. A worker's shards share its latency, so their limits
shrink together until that latency is 200 ms.

## Attempts

`go run ./bench/scenarios overload --keys 200000 --duration 10s --rate 10000`: 5 nodes of one core each, 4 clients. One run each on a
shared host with a load average of 16 to 75, where capacity varied from 90,000 to 158,000 writes/s.

| Version | Accepted p50 | Accepted p99 | p99 in the last 5 s | Refusal p50 | Refusal p99 | Refusals made by nodes |
|---|---|---|---|---|---|---|
| Fixed limits | 287 ms | 1,958 ms | 1,057-2,458 ms | 59 ms | 537 ms | 1.4 M, 1.2 M reached callers |
| Limiter in the leader | 232 ms | 1,851 ms | 1,147-2,654 ms | 60 ms | 676 ms | 1.3 M, 1.1 M |
| Also in the client, minimum 128 | 241 ms | 1,901 ms | 1,114-1,458 ms | 5 ms | 627 ms | 1.7 M, 3.9 M |
| Minimum 32, no retry while overloaded | 176 ms | 938 ms | 253-356 ms | 0.2 ms | 221 ms | 0.4 M, 2.6 M |

**Wrong guess:** that the queue was the 16,384 admitted requests. The limiter in the leader changed nothing. A node without spare CPU
also reads its streams late, so requests wait in gRPC's windows and in the client, ahead of any admission control in the node, and each
refusal costs the node a decode. Only the client sees that wait.

A minimum of 128 was too high: 4 clients times 33 shards times 128 is the old limit again. Retries of refusals, though only 10% of the
successes, are more than 1% of them and so set the p99. These two changes were measured only together.

The limiter stays in the leader for callers without the Go client, and for many clients that are each below the minimum.

The first seconds of an overload still queue for a second or more: that is the allowance for bursts.

## The metadata group

It shared the worker's limit, so the controller could not read its plan under overload. It now has a reserve of 64 requests.

---
kind: decision
area: overload
status: current
---
# Overload: bounding the queue by its own speed

This describes the first limiter. [`overload-delay.md`](overload-delay.md) has the one that replaced it.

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

On the quiet host, with the scenario's 1.1 million keys and 575,000 writes/s offered, accepted writes had a p50 of 171 ms and a p99 of
831 ms: 0.9 to 2.6 s in each of the first 5 seconds, and 272 to 618 ms after them. Refusals had a p99 of 100 ms.

## What the limiter did to saturation runs

A closed loop with 65,536 requests in flight collects most of them on the hottest shard, whose backlog then counts as overload.

| Change | Workload | Before | After |
|---|---|---|---|
| The client checks the limit without the shard's mutex, and sends at most 4,096 requests per shard | `hot-key`, shared host | 4,087/s | 97,000-101,000/s |
| The generator retries refusals in batches, not from a goroutine each | `payments` | 476,000/s | 753,000/s |
| | `read-only` | 686,000/s | 1,022,000/s |
| | `hot-key` | 131,000/s | 152,000/s |
| | `scan` | 73,000/s | 232,000/s |

One run each, on 5 nodes. The host's speed drifted between the two columns of the second change, so part of that gain may be noise.

**What failed:** the first client limiter refused under the shard's mutex. Tens of thousands of retrying goroutines queued on it, each
response waited behind them, throughput fell, and the limit followed it down. A refusal must not share a lock with a response.

Refusals still cost the generator: with few enough requests in flight that none is refused, `hot-key` reaches 350,000/s and `read-only`
1,444,000/s.

## One hot shard

A saturated key raised the p99 of other shards from 7 to 33 ms, which missed the limit of 1.5 times. A worker took all queued requests
in each cycle, so the delay followed the hot shard's requests in flight. On a shared host, with a normal p99 of 29 ms:

| Hot requests in flight | Hot writes/s | Other shards' p50 | p99 |
|---|---|---|---|
| 0 | | 4.4 ms | 29 ms |
| 512 | 91,000 | 7.3 ms | 19 ms |
| 2,048 | 212,000 | 7.9 ms | 25 ms |
| 8,000 | 285,000 | 15.7 ms | 42 ms |

A smaller window in the client would cap a shard at window / latency, which is 25,000/s for 512 requests at 20 ms. Instead, a shard now starts
only a quota of its tasks in each pass of the worker. One run each, with 330,000 hot writes/s and a normal p99 of 6 to 9 ms:

| Quota | Other shards' p50 | p99 |
|---|---|---|
| None | 4.6 ms | 15.7 ms |
| 64 KiB, about 120 tasks | 5.2 ms | 13.8 ms |
| 8 KiB | 3.9 ms | 11.8 ms |

It is 16 KiB. **Wrong guess:** that the quota was the whole fix. The stage histograms showed commits as slow on the nodes that did not lead the
hot shard. There were three more causes:

- A session dropped its answered results by moving the rest, thousands of elements per write on every replica. `memmove` was 9% of the CPU. With
  that fixed, the hot key reached 400,000/s.
- Output was held during syncs, which multiplied each slow sync (`group-commit.md`).
- The five nodes share one disk, and the hot key adds 300 MB/s to it. A new log doubles that with its zero fill, so the scenario now warms up first.

Three runs then gave 1.43, 1.07 and 1.40 times the normal p99 with the key at 100,000/s. With the key saturated at 383,000/s they gave 13.3, 1.41
and 2.36 times (45, 6 and 8 ms), which **still misses**. The 45 ms run is not explained.

## Refusals below capacity

Five minutes at 250,000 writes/s on 45 nodes had 93,271 refusals. While compactions ran, latency stayed above 200 ms for seconds, which counted as
overload although the backlog did not grow. A backlog now counts from 600 ms, and is then held at 200 ms as before. The next run had 5,204, on a less
busy host. At three times capacity, goodput was 103% and the accepted p99 836 ms, against 93% and 643 ms (one run each).

## The metadata group

It shared the worker's limit, so the controller could not read its plan under overload. It now has a reserve of 64 requests.

## Reads of a shard that takes no writes

With one limiter per shard in the client, the reads that finished made stalled writes look like a slow shard. The client then refused reads
too, and its own message hid the node's. The errors of `held-flush` and `full-disk` showed it. Reads and writes now have a limiter each.

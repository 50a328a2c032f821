---
kind: bug
area: overload
status: current
---
# The queue of a shared account delayed other keys, and its onset wasted begun transactions

**Found by** an independent check by a model, after the changes for [a busy participant](busy-participant.md).

## Cause and change

A worker began every admitted transaction at once. The queue that the credits allow therefore consisted of prepares, votes and commits, which lengthened each cycle,
and a transfer of other keys needs several cycles. Before the credits started, thousands of transactions logged intents and then timed out.

The hot slot's transactions across shards now wait in a queue of their worker before they begin, and are refused there after half of their timeout. `TestHotQueue_*` test the queue alone.
No deterministic test covers its use by the server and the worker.

## Measurements

`go run ./bench/scenarios shared-account --duration 8s --keys 20000`, with five nodes of one core, and three clusters at a time on a host of 32 cores. A patch held the leaders.
Each cell has three runs, and rates are thousands per second. The capacity of one build varies by a third.

| Leaders | Queue | Capacity | Goodput | Its share, % | Share in the first 2 s, % | Unknown outcomes | Other keys' p50, ms | Their p99, ms |
|---|---|---|---|---|---|---|---|---|
| Concentrated | No | 18.7, 12.2, 15.1 | 11.3, 9.9, 10.4 | 60, 81, 68 | 14, 22, 27 | 23,530, 10,745, 17,912 | 31, 33, 33 | 63, 67, 57 |
| | Yes | 11.4, 13.2, 13.0 | 11.5, 10.0, 12.3 | 100, 75, 94 | 57, 70, 76 | 0, 0, 0 | 13, 14, 11 | 38, 41, 48 |
| Spread | No | 28.5, 37.3, 40.2 | 27.4, 30.0, 31.8 | 96, 80, 79 | 55, 59, 22 | 10,105, 3,688, 44,049 | 30, 30, 33 | 123, 99, 200 |
| | Yes | 28.6, 36.9, 34.5 | 24.7, 27.1, 28.9 | 86, 73, 83 | 97, 75, 70 | 5, 305, 0 | 26, 27, 28 | 95, 79, 92 |

**The cost** is shorter cycles with more log syncs: about a tenth of the goodput with spread leaders, and about as much of the capacity. A part of the higher share with concentrated leaders is that lower capacity.

With a stopped majority in the shared account's copyset and 60,000 transactions/s, 18 of 2,151 transfers of healthy keys failed, against 381 of 1,746 without the queue, in one run each on a busy host.

## What is not met

- **90% of the capacity.** The capacity is that of 8,192 requests in flight, whose batches are far larger than those at 50 ms. Without the queue, a target of 10 ms instead of 25 gave 48%,
  and one of 50 ms gave 71 and 96% at a p99 of 234 and 125 ms, in one run each. A profile of a concentrated leader has no function above 4%.
- **Other keys' p99** is 2.7 to 5.6 times the normal one. With spread leaders, the steps from other homes still fill a worker's cycles.
- **On shared cores the controller concentrates the leaders at the normal rate,** and spreading them under the overload takes 2 to 6 s at about a third of the goodput, with 2,000 to 8,000 unknown outcomes, with or without the queue.
- **Two equally busy accounts** have no hot slot, and three quarters of the other transfers were shed. The protocol named one slot, and [now names several](several-hot-slots.md).

## What failed

A fixed count of 4 to 64 per cycle gave the same onset, but a concentrated capacity of 10,100 at 16 and 11,500 at 64, against 12,600 and 13,500. Hence the share of a long queue, and the higher count without credits.

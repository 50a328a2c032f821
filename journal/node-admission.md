---
kind: decision
area: overload
status: current
---
# One admission controller per node, and a ratio for its clients

[One rule](one-admission-rule.md) has since replaced the conditions for the start and the end of a limit.

## Problem

At three times the capacity one client kept its goodput, and 60 clients lost all of it, as timeouts with an unknown outcome.
The [limiter](overload-delay.md) works per shard, and in clients also per client. With 167 shards and 60 clients no flow has the 32 requests and the steady growth that it
needs. The queue then grows to the timeout, and every request finishes just too late.

A trace of the controller's counts, every 50 ms, showed three causes:

1. **The sum had no limit** below a worker's 49,152 requests, which are a second of work.
2. **Refusing starves the worker.** With five nodes on one core, the leader read and refused up to 280,000 requests/s and finished none for 400 ms at a time. Only clients can shed that.
3. **With 2,000 clients the queue is in the sockets.** The delay there reached 3 s while about 20 writes were in progress. Late answers then caused 36,000 to 70,000 probes/s, and new connections.

## Method

`onelog dev --shards 167 -- --cpus 1` under `taskset`, and `onelog bench --workload uniform --keys 20000 --clients N` on other cores. The capacity is the rate of the same clients with
`--rate 0 --max-in-flight 8192`, for 2 s. It varies by a third between runs. Three times that is then offered with `--timeout 1s`, and the first 3 or 4 s are not counted.

## Result

The final version, `96d8f62`, on an idle host with five nodes on five cores. Three runs, which alternated for 2,000 clients.

| Clients | Version | Capacity, writes/s | Writes/s under overload | p50, ms | p99, ms | Unknown outcomes in 4 s |
|---|---|---|---|---|---|---|
| 60 | New | 156,000, 165,000, 147,000 | 179,000, 116,000, 179,000 | 65, 79, 108 | 381, 528, 459 | 0 |
| 2,000 | Before | 53,000, 85,000, 71,000 | 26,000, 55,000, 61,000 | 1,081, 1,081, 1,028 | 1,229, 1,434, 1,212 | 471,000, 910,000, 238,000 |
| 2,000 | New | 89,000, 79,000, 114,000 | 66,000, 71,000, 72,000 | 50, 45, 42 | 344, 167, 168 | 0 |

The first 2 s of an overload had a p99 of up to 1.1 s. The runs of that version with 2,000 clients on one core did not end within the time limit of the benchmark.

An idle host, five nodes on one core, three alternating runs, at `e5db6cc`. That version has the controller and the ratio, but not the rules for sockets.

| Clients | Version | Capacity, writes/s | Goodput | p99, ms | Unknown outcomes in 3 s |
|---|---|---|---|---|---|
| 1 | Before | 41,000, 68,000, 55,000 | 44,000, 63,000, 67,000 | 144, 147, 212 | 0 |
| 1 | New | 49,000, 72,000, 62,000 | 73,000, 64,000, 58,000 | 138, 147, 170 | 0 |
| 60 | Before | 45,000, 52,000, 62,000 | 0, 2,800, 0 | The timeout | 471,000, 100,000, 718,000 |
| 60 | New | 62,000, 53,000, 54,000 | 45,000, 33,000, 41,000 | 205, 465, 199 | 0 |
| 60 | New nodes, clients that do not shed | The same | 16,000, 18,000, 18,000 | 737, 1,044, 247 | 2, 1,018, 0 |
| 2,000 | Before, two runs | 37,000, 35,000 | 0, 0 | The timeout | 431,000, 333,000 |
| 2,000 | New | 24,000, 24,000, 23,000 | 640, 520, 970 | The timeout | 170,000, 177,000, 182,000 |

The closed-loop rate of 2,000 clients was a third lower with the controller. The likely cause is the retries of refusals, and that was not examined. The final version did not show it on five cores.

The final version in simulated time, where a refusal is free and the node finishes 2,000 writes/s:

| Callers | Goodput | p99, ms | Refusals made by the node |
|---|---|---|---|
| HTTP | 100% | 68 | 100% |
| 1, 60 and 500 Go clients | 100% | 71, 76 and 72 | 10, 8 and 7% |

The node does not know an HTTP caller's timeout. One of 1 s lost 636 of the 12,000 writes of the first 2 s as unknown. With real processes, 4,096 HTTP connections and a busy host, one run
finished 6,200 writes/s against 5,200 with 256 connections. Nothing was refused, and the p99 was at the timeout: **the controller does not see the queue in front of the HTTP handlers.**

## Steps

Single runs on a busy host, with five nodes on one core.

| Step | Clients | Goodput, writes/s |
|---|---|---|
| The limiter on the sum, and a ratio from the admitted rate | 60 | 494 and 20,000, of 49,000 and 53,000 |
| The ratio falls while nothing finishes, and a shedding client sends one batch per 10 ms (not measured apart) | 60 | 41,000 of 60,000. Batches fell from 31,000/s to 5,700/s |
| The ratio also follows the delay in the sockets | 2,000 | 592, with 55,000 offered |
| A ratio holds while responses are outstanding | 2,000 | 281 |
| A growing delay in the sockets starts the shedding | 2,000 | 2,500. The queue was gone after 6 s |
| The share halves with each update meanwhile | 2,000 | 16,000. The queue was gone after 3 s, and formed again after 7 s |

## Options and wrong guesses

| Option | Outcome |
|---|---|
| Credits, as in Breakwater | **Not built.** The limit was 700 to 1,600 writes for up to 2,000 clients, so most would have no credit, and each grant would cost a message. The ratio costs none |
| One ratio for all clients | Rejected on paper: it sheds a small client as much as a flood. A max-min share needs one number per node and one counter per stream |
| Infer the demand from the ratio | Rejected on paper: a client that ignores the ratio would count up to 100 times. Clients report what they shed |
| Take every delay of `sent_at_ms` for a queue | In the model, a network that became 2 s slower caused 412,000 refusals in a minute on a half-idle node. The delay now counts only while the event loop is behind |
| Bound that delay at 5 s | The backlog of a pause of 6 s looked constant, and 19,000 requests were refused. The bound is a minute |
| Detect a queue in the sockets with the limiter | **Wrong guess.** The loop reads so unevenly that six growing windows in a row took 4.5 s |
| Grow the share by the surplus alone | About 4% per update, because a node finishes only what is sent. The growth now accelerates without a queue |
| Keep a ratio whenever a request is outstanding | The next request revived a ratio that had lapsed, and one write was refused 2 s after the overload |
| Delete the limiters of clients and leaders | **Not done.** A shard counts with a quarter of the node's limit, so that a hot one sheds no other key, and those limiters bound it. Without the client's, four tests of one hot shard fail |

The constants come from the model in `controller_test.go`. These are its goodput and p99 with 2,000 clients at three times the capacity.

| Surplus | Drain time, ms | Updates in the averages | Growth increment | Queue threshold, ms | Result |
|---|---|---|---|---|---|
| 15% | 500 | 4 | 0.02 | 16 | 92%, 397 ms |
| 15% | 220 | 4 | 0.02 | 16 | 91%, 188 ms |
| 15% | 220 | 10 | 0.005 | 3 | 99%, 87 ms |
| 5% | 220 | 10 | 0.005 | 3 | 99%, 54 ms |
| 10% | 220 | 8 | 0.01 | 8 | 98%, 95 ms. Taken, because real nodes had 5 to 10 ms in their sockets while they had room |

[The next entry](overload-goodput.md) continues this. The limit still counts requests and not bytes, and a node does not count what its clients shed in a metric.

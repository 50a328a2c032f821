---
kind: decision
area: overload
status: current
---
# One rule for overload

## Problem

A node had five ways into credits: a limiter with surges, slowdowns, lingering and resumed backlogs, a second detector for its sockets, a refusal for the expected latency, a longer period for uneven arrivals,
and a queue of 50 ms while a client reported credits from *another* node. Each had its own exception for pauses, or none. On [45 machines](where-the-time-goes.md) they refused 0.5% of a load at a quarter to a half of the capacity.
An independent check by a model found [a healthy copyset that shed](healthy-copyset-sheds.md), and a light client that was shed before one with large requests.

## Decision

[The rule](../docs/internals/admission.md#lasting-overload): a node gives credits only for its own backlog, if that keeps growing and is more than it can expect to drain in time. Without credits the controller refuses nothing.
This replaces the detection in [node-admission.md](node-admission.md), [overload-delay.md](overload-delay.md), [slowdown-refusals.md](slowdown-refusals.md) and [uneven-overload.md](uneven-overload.md). The [windows](credits.md) remain.

| Change | Test in `internal/admission/hosts_test.go` | `1cc5c160` | Now |
|---|---|---|---|
| One detector | Pauses of 100 to 500 ms of the leader, its followers and its clients every 1.5 s, and a minute at half of the CPU, at five loads | 831 to 19,945 errors in one minute | 0 in three minutes, with each of 100 seeds |
| The same | A closed loop on such a host | 80,017 refusals in 2 s | 0, up to a latency of 2 s |
| Credits end when under 3% is shed and the queue is short, instead of when no client fills its window | Pauses after an overload | 980 refusals | 0 |
| An idle node uses the plain mean latency | 3% of the requests take 2 s, after an overload | The credits stay, with 2,000 clients | They end |
| A window counts bytes and operations | Requests of 64 KiB beside four times as many small ones | 10,193 small ones shed | 0 |
| A participant's delay counts in full | Idle homes | Mean latency 333 ms | 29 to 33 ms, at full goodput |

The old figures are for all the old code, so the third and fourth rows do not separate their changes.

**One distinction remains,** between a surge and a slowdown. Half of the timeout alone would be simpler, and would let three times the capacity build 15 s of backlog for callers with a timeout of 30 s.
A bound of 0.5 s alone refuses on every host that loses CPU time.

## Real processes

Five nodes shared two cores of a busy host, with `overload --warmup 3s --baseline 3s --duration 8s`. The builds differ in other changes too, and the capacity of one build varied by a quarter.

| Callers | Build | Runs | Goodput, 1,000 writes/s | p99, ms | Longest wait, ms | Runs with elections |
|---|---|---|---|---|---|---|
| 60 clients | `1cc5c160` | 4 | 35 to 48 | 173 to 324 | 418 to 1,380 | 0 |
| | This rule, with old clients in two | 5 | 34 to 65 | 214 to 893 | 680 to 1,565 | 3 |
| 500 clients | `1cc5c160`, whose closed loop had 600,000 refusals | 3 | 28 to 33 | 170 to 371 | 449 to 1,134 | 0 |
| | This rule, whose closed loop had none | 3 | 26 to 34 | 193 to 356 | 481 to 2,068, with 599 timeouts in one run | 0 |
| HTTP | `1cc5c160`, and an earlier form of this rule | 2 each | 8 to 10, and 9 to 10 | 442 to 477, and 401 to 424 | 932 to 950, and 851 to 870 | 0 |

**The goodput is the same, and the tail is worse.** The three runs with elections had the highest p99, and 9,000 to 19,000 refusals by nodes after the onset. A traced run with such figures had spread its leaders during the overload, and each new leader
then had an onset of its own. The elections [came from those moves](slow-target-of-a-transfer.md). No run was on an idle host.

- **Pauses.** `services` ran at 8,000 writes/s from 500 clients for 60 s, on one core per node. The leader, three followers or the generator got 54 stops of 100 to 500 ms, and each core a busy loop for half of the time. There was no error, and the longest write took 826 ms.
  The old build had no error either, so this run does not show the gain. Only the model does.
- **A closed loop** of 65,536 payments served 200,000/s while a node was under credits throughout, and 194,000/s in a run that had credits for 2.5 s. The old build served 162,000/s. Each is one run.
- **A light client** with 1,000 writes/s had no error beside four saturating ones. Beside 60 it lost 2%, because it then sent more than each of them.

## What it costs

- The onset of an overload takes longer, because nothing is refused before the credits, and the first burst does not count. The onset of a surge lasts about 0.3 s plus 1/64 of the timeout.
- An overload of under 1.5 times the usual arrivals builds a backlog of half of the timeout first, or [meets the fixed limits](fixed-limit-without-credits.md).
- The backlog of a stall is not shed. At 95% of the capacity, that of 3 s takes a minute to drain.
- For about 3 s after a node's load has begun, a slowdown counts as a surge.
- A node that takes over the leaders of an overloaded one detects that by itself, and so has an onset of its own. A leader could hand its window over with its shard, which was not built.
- A closed loop that brings a node over 0.5 s of backlog in a surge still gets credits, and keeps them while it sheds. Its repeats look like an open load. A trial without credits would tell them apart, at the price of a new onset each time.

## Wrong guesses

| Guess | What happened |
|---|---|
| An interval without a result is a stall, and no sample | A surge starved a real worker for 300 to 500 ms at a time. Credits came after 1.1 s, and 5,000 to 93,000 writes timed out. An interval now counts if the sockets are behind |
| Requests in sockets can be counted at the present rate | After a pause that rate rises, so a draining backlog seemed to grow. Backlogs are now compared at the same rate |
| A stall's length can be added to the allowed delay | The update that ends a pause precedes the first read, and sees no backlog. The largest rise is omitted instead, which also covers bursts |
| The windows drain the first backlog soon enough | A light client beside a flood had a p99 of 146 ms after 2 s. Under credits a node still refuses what would take half of its timeout |
| A moving average of the socket delay keeps a closed loop out | It still got credits, and a fivefold overload had timeouts |
| Served requests show the latency | A starved node refused nearly all requests as late. The others were fresh, and its window grew from 2 to 10,000, with 313,000 timeouts. A late request now counts in full, and stops the growth |
| A loop that is behind has caused a request's whole transit delay | On 45 machines, clients with a congested link of their own got refusals. The delay now counts only since the loop last had no input |
| A new hot slot can start without a history | Its usual writes seemed a surge during a slowdown. It now inherits its share of the usual rate |

## Not changed

HTTP and unary callers are refused from a lasting wait of 60 ms. The former 15 ms would refuse pools that a node serves in full, which is the opposite of this rule. That queue still has a detector of its own, and a long pause can trigger it.

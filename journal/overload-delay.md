---
kind: decision
area: overload
status: current
---
# Overload: a bound on the delay, deadlines and fair shares

[One rule](one-admission-rule.md) has since replaced the conditions for the start and the end of a limit.

## Problem

The [first limiter](overload.md) held 200 ms of work, and at least 32 requests per shard and client. With 4 clients and 167 shards that minimum alone was
21,000 requests. Nodes executed requests whose callers had given up. A refused request could starve, and a flood took a worker's whole limit.

All runs here had real processes on 8 cores of a **busy host**, whose log syncs had a p99 of 30 to 70 ms. "Model" means the queue model of
`internal/admission`'s tests.

## Result

`overload --nodes 3 --keys 200000 --duration 10s`, one core per node, 4 clients, without the first 2 s:

| Version | Accepted p50, ms | p99, ms | Refusal p99, ms | Writes/s | Share of the closed-loop rate |
|---|---|---|---|---|---|
| Before | 237, 228, 231 | 1,671, 1,548, 1,466 | 276, 342, 164 | 97,000, 104,000, 100,000 | 95, 79, 69% |
| New limiter, alternating with the first two of those | 51, 46 | 179, 199 | 1.4, 1.6 | 109,000, 111,000 | 94, 98% |
| Final, with other changes of the write path | 50, 64, 52, 54 | 500, 354, 295, 222 | 3, 58, 5, 11 | 115,000, 68,000, 108,000, 110,000 | 99, 74, 86, 75% |
| Limiter only in the node | 1,802 | 10,420 | 10,682 | 96,000 | |

The closed-loop rate varied from 74,000 to 147,000 writes/s, so the share says little. **The p99 of 100 ms is missed here**, where the normal load had a p99 of
10 to 170 ms per second. With plain increments on 64 shards and one flooding client, the p99 of each second was 77 to 111 ms.

An allowed delay of 66 ms gave a p50 of 83 ms and 137,000 writes/s, and 130 ms gave 166 ms and 149,000, against 47 to 57 ms and 105,000 to 130,000 for 33 ms. These are
single runs, but the bound probably costs 10 to 20% of the throughput, because batches are smaller.

## Why the client keeps its limiter

With the limiter only in the node, writes spent a median of at most 150 ms in the node and 1,802 ms in all. The rest was in the client's queue and in socket
buffers. A saturated loop reads no faster than it executes, so it sees neither that queue nor its growth. Credits from the node were therefore not built. Timestamps would
show it the delay, but a burst that drains and an overload look alike in them: in both, each request has waited longer than the one before. Only the sender has the arrival rate.
Node, client and forwarder run the same code.

## The limit

It is the rate times (lowest latency + 33 ms), plus twice the square root of that, plus 2. Three constants of time became two.

| Attempt, in the model | Result |
|---|---|
| 50 ms, plus a constant 2 | Beside a flood, flows with 25%, 10% and 1% of the capacity lost about half of their requests. The flood holds the latency at the target, which leaves nobody room for random variation |
| The square-root margin | They lose none. The p99 is 38 ms for one flow, 59 ms for 50, and 113 ms for 300 small flows |
| Forget the lowest latency when the rate falls to an eighth | The next sample has the other flows' queue in it. With 50 flows the p99 ratcheted up to 700 ms |
| A floor of half the first limit, and an end once arrivals are within the earlier capacity | Taken. No state keeps itself in force. If the latency rises by 60 to 200 ms during an overload, goodput is 9 to 89% until that overload ends |
| Count only a growing backlog | After an outage at 95% load it would drain for a minute. A backlog that hardly shrinks now counts too |

Detection takes 600 ms, because a slowdown of 400 ms looks the same as an overload until it ends. The first 2 s therefore still have a p99 of about 2 s (4 s before).
Refusing the queued backlog in the node cut the longest time there from 3 s to 0.7 s, in one run each. Pauses of all nodes for 100 to 400 ms at 27,800 writes/s caused no error.

A closed loop with 65,536 requests in flight collects them on the hottest shard, and its generator then spends its CPU on retries. It reached 201,000 and 211,000 writes/s against
254,000 and 240,000 with a generator of two cores, and 179,000 and 159,000 against 177,000 and 183,000 with four. With 8,192 in flight, almost nothing is refused, and it was 2 and 8% lower.

The generator also retried all refused requests in one burst every 60 ms, of which a shard admits 33 ms of work. It now retries in rounds of 5 ms, which end after 512 refusals.
That change was not measured alone.

**A cost of ending an overload over six windows:** 400 ms after it, about 4,600 requests of a burst of 5,000 were still refused, and the test had been loosened to 1.5 s. One window
with arrivals below half the capacity now ends the overload, and the test has its 400 ms again. That was checked in the model only.

## A slow disk is no overload

Five-minute runs on a disk with [episodes of slow syncs](table-writes.md) had up to 531,000 errors. In the model, commits that slow down to 900 ms within a second are taken for an overload: the backlog
grows for 600 ms, as it does at three times the load. The limit then refuses most requests, and that shortens no commit, because a sync takes as long for few requests as for many.

The two cases differ in the arrivals, which the limiter now compares with those of the last 3 s. A surge is limited after 600 ms as before, and a slowdown only after 3 s. The flows beside a flood see a
slowdown, so the flood is also limited before they are. The model's test of slowdowns without a refusal went from 400 ms to 2 s.

| Rejected on paper | Why |
|---|---|
| The node reports its sync time as the base latency | The loop measures that time, so it also grows with an overload of the CPU |
| A larger backlog, instead of a longer time, for slowdowns | The backlog of a shorter outage would linger for half a minute at 95% load |

## Starvation

The successor of a finished request took the freed slot before any retry could. The last slot is now given at random. The load generator's own workaround is deleted, and its test
fails without this. A random threshold over the upper half of the limit was rejected on paper: it favors the flow that is refused most.

## Shares

One client sent 10,000 writes/s, and another up to 600,000. One run each:

| Version | The first client's refusals | Its p99 per second, after the first two |
|---|---|---|
| Before | 7,500 | 341 to 1,241 ms |
| Higher limits for light clients in the node | 12,500 | 72 to 105 ms |
| Also their own queue, and the end of an overload decided over six windows | 0 | 68 to 123 ms |

**Wrong guess:** that the node's limits were enough. The light client waited behind the flood at its onset, took that for its own overload, and one refusal per window kept it so.

With one client that flooded one key, the other keys of that shard lost 940 of about 1,560 writes. A majority vote now finds the hot slot, and they lost 82, of which 80 were in the first 2 s.

## Deadlines

A timeout relative to the arrival would miss the wait in socket buffers, which is all of it after a pause. Batches therefore carry the sender's monotonic clock, and the
fastest batch counts as not delayed. A suspended client's clock stands still, which would make all its later requests look late. It notices a drop before its deadline, and sets
that clock ahead.

All nodes were paused for 3 s, under 30,000 writes/s whose callers timed out after 300 ms and retried with their idempotency keys. 88,000 writes were refused, against 162,000 before,
and in both versions latency was normal 4 to 5 s after the pause. So this run did not reproduce a minute of backlog.

A retry joins its original only while the shard has 32 writes in progress, which keeps a map operation off the normal path. Session writes do not join: the client repeats them only on another
connection, and the end of the old one drops the originals.

## Large values

Six runs at saturation or beyond, with values of 100 KiB and 1 MiB on 5 nodes, had no election, one of them before these changes. With the nodes on three cores, 1 MiB values and 16 clients, peers did
report each other as silent. Latency is not bounded there: the smallest limits of 256 flows were 2.5 s of work at 100 KiB.

---
kind: decision
area: overload
status: current
---
# Goodput and latency under overload, after the first controller

This continues [the node's controller](node-admission.md). "Model" is that of `internal/admission/controller_test.go`, at three times the capacity. The constants come from
the model, and **real processes miss the target** of 90% and 100 ms: see [the result](#result). `bench/overload.sh` repeats the measurement.

## Changes

| Finding | Change | Effect in the model, unless noted |
|---|---|---|
| The ratio saw only the sockets, so the queue in the node was always at its limit, and a tenth of the requests were refused there | The requests in progress count too | Real, 60 clients, one run each: 13,000 refusals/s by the node before, and 5,000 after |
| A node that is behind reads only a part of the demand. It halved the share with each update, reached a ratio of 99%, and then idled for a second | Demand is a rate in the time of sending | 2,000 clients: goodput 93% before and 98% after, p99 89 and 56 ms, over the 8 s after the first 2 |
| The capacity fell with the share | It is not updated while clients shed and nothing is queued | Within the noise by itself |
| With stalls of the disk, a limit from the lowest latency left the node idle. A real trace had 6,000 writes/s of 60,000, with empty sockets | For a second after a stall, only a standing queue counts | 92 and 96% with stalls of 150 ms in each 180 |
| The backlog at the start was 1.2 s or more | A surge admits no request that would wait over 500 ms | The longest accepted write takes 661 ms |
| Without the client's limiter, a saturated account would shed every key of its node | The hot slot has its own controller and ratio. That also replaced the leader's limiter | Its first version took a base latency of 177 ms from the flood's own queue, and now inherits it |
| A transaction that waits for a failed shard looked like a backlog | It counts for the shard of its last operation, which is then stalled | A failed shard in the middle of a transaction still counts |
| Pings were almost a third of all messages at 2,000 clients | A node that asks for shedding is pinged after 500 ms | Real: 21,000/s before and 7,000 after, in noisy runs |

The fourth row is the likely reason why `services` had a lower goodput with the controller on a host that was short of CPU: any delay that is no queue of the node lowered the limit. That was not confirmed on 45 nodes.

## Result

[The manual](../docs/reference/failures.md#overload) has the figures. The timelines show two things that the model lacks, and neither was examined further.

- With `--cpus 1` the p99 without any overload is 87 to 950 ms. Flushes on the only processor are the likely cause, so the scenario needs two per node.
- The goodput is often a third of the capacity with a short queue: one client had 39% at a p50 of 22 ms. The capacity is measured with 8,192 requests in flight, after the leaders have spread. A leader
  whose clients shed may not look saturated, and so may stay alone. In one run the rate tripled after 5 s, which fits a late spread. Shedding should count as saturation.

## HTTP

A refusal costs most of what a request costs, so no node can refuse twice its capacity and keep 90%. Callers must send less, and the only means is to hold their connections. A byte in a pipe measures
the queue, because it is in the runtime's network poller, which neither a timer nor the scheduler's metrics see. Callers without a bound on their connections remain unbounded.

A keyed HTTP write has the outcome unknown after any refusal, because libraries replay it. The generator therefore repeated every refusal, and the p99 was its timeout. `transmission_outcome` lets a caller that replays nothing know better.

## A collapse of 2,000 clients

After a leader with 2,000 TLS clients in one process was killed, writes stayed at 0 for good. Every waiting call was visited every 20 ms, which starved the handshakes. These timed out after 3 s and were repeated,
and each late dial caused a dial to the next replica.

| Step, one run each on a busy host | Longest write after the kill | New connections |
|---|---|---|
| Before | Over 30 s | |
| Late sweeps delay the next, waiting shards are skipped, and a handshake has 10 s | 3,294 ms | 8,738 |
| Also a new standby only after a random delay, and no second pending dial | 139 ms | 1,863 |

When the leaders returned to the restarted node, its 2,000 handshakes delayed writes by up to 1.2 s. Clients could connect before that transfer, if a node announced it.

With 9,000 TLS clients that lose both their nodes, the longest write took 43 s before these changes and 31 s after, with 61,000 dials. The generator may have reached its limit of open files, which was not checked.

## Elections with large values

The ticker that sends heartbeats waited up to 188 ms for the mutex of a socket whose writer had been preempted, and was itself preempted while it flushed that socket. It now takes neither. Before that change,
2 of 8 runs of the script had 3 and 6 elections, and 1 of 3 runs of `9b471f3` had 88. One of those runs logged no silent peer, so there is another cause, and the issue stays open.

## Rejected

| Option | Why |
|---|---|
| Credits | Not built, for the reason in the first entry. The ratio reached 98% in the model |
| Add the usual delay of a busy host to the limit and the ratio | Goodput 67% without and 69% with, and the p50 28 and 58 ms, one run each. The commit is "Allow for the usual delay of a busy host in the limit and the ratio" |
| Relax the limit whenever the queue has drained, stall or not | The overshoot after each drain gave a light client a p99 of 105 to 128 ms |
| Refuse bulk writes instead of queueing them | An import has 131,000 writes outstanding, and would repeat them all every 10 ms |

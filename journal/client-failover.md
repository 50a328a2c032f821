---
kind: decision
area: client
status: current
---
# Client failover without retry storms

## Problem

Writes must resume within 1 s after a leader is paused or cut off, which TCP does not report. But silence also occurs under saturation, where repeating requests makes it worse, and every repeat turns "not applied" into "unknown".

## Options

1. **Repeat a request on the next replica after 300 ms.** Not built. Once latency passes the timeout, every request is sent several times, and the followers' hints lead back to the same node.
2. **gRPC keepalive.** Its minimum interval is 10 s, and it misses a node that answers pings but cannot commit.
3. **Probe instead of repeating.** Chosen. Requests stay where they are. One probe per shard asks another replica, and requests move only when a different node serves the probe, which is a linearizable read. Hints alone move nothing, so stale or circular hints cannot cause a loop (`failover.md` later adds one bounded exception). A shard without a leader holds its requests in the client, where they remain "not applied". A ping separates a silent node (probed after 240 ms) from a slow one (after 500 ms).

If the others keep naming a leader that only this client cannot reach, the client relays through one of them.

`payments` at 5,000 writes/s, 5 nodes, 64 shards, one run each on a shared host with a load average near 100. No run had an error:

| Fault | Slowest write |
|---|---|
| SIGSTOP for 2 s | 483 ms |
| SIGKILL | 190 ms |
| SIGTERM | 21 ms |

## What failed

**Probes caused a storm of their own.** The guess was that a probe per shard is negligible. That holds for one busy client, but with 2,000 clients nearly every request is alone in its shard. While they opened 10,000 connections at once, all nodes seemed silent. One node answered 141,000 probes with a redirect beside 49,000 applied requests, 12,000 requests were relayed, and the run had 54,000 errors and did not recover in its 8 s.

The fix uses the latency of probes as the measure of saturation. The probe interval is at least 4 times that latency, the relay delay grows by 16 times it, a node with an overdue probe gets no other, and the probe replaces the ping. These were measured only together, at 10,000 writes/s for 8 s including the connection phase, on one node, under a load average of 54:

| Version, in run order | Redirects | Relayed | Write p50 |
|---|---|---|---|
| After | 15,000 | 0 | 8 ms |
| Before | 34,000 | 2,133 | 1,212 ms |
| After | 24,000 | 52 | 725 ms |

Opening that many connections still takes 2 to 5 s on such a host.

**The next probe's time was fixed when the previous one was sent,** at a quarter of the wait so far. A request that had waited a minute on a slow leader could then delay its shard's failover by 15 s. Found by reading the code. The interval is now computed when a probe is wanted, and capped.

## Overload

Retrying a refusal for overload until the deadline multiplies the load, and never retrying turns a brief throttle into errors. Each success earns a tenth of a retry, so retries add at most 10%. A write whose outcome is unknown is exempt, because its caller needs the result.

The first sweep visited every unanswered request every 20 ms. With several 100,000 of them it was 21% of the client's profile. It now visits each shard's oldest requests and a sixteenth of the rest, and a refusal by the client's own bound happens before encoding and without a lock. Neither gain could be separated from the noise of the shared host.

The `overload` scenario first showed refusals after 2 s, and the guess was queues ahead of the nodes' admission. It was the load generator, which fell behind on the cores that it shared with the nodes. With the 5 nodes on 2 cores and the generator on 6 others, at three times capacity, refusals had a p50 of 7 to 15 ms and a p99 of 84 and 241 ms before these two changes, 222 and 416 ms after them. Capacity varied from 42,000 to 124,000 writes/s between those runs.

## Graceful stop

A forwarded put without an identity cannot be repeated, so closing a stream under it would be a visible error. The stopping node marks a response as draining, the peer closes its sending side, and the node answers everything before it ends the stream.

## One slow probe

With 45 machines and a silent partition of a zone, one shard resumed after 1,398 ms, although its peers were declared silent after 500 ms.
A candidate holds a probe until its election ends. The client took those 250 ms for saturation and waited four times as long for the next
probe. A test with that sequence missed the 1 s limit. The client now uses the lower latency of the last two probes. The run itself left
no trace that proves this cause.

That was half of it. A candidate can hold two probes in a row, and a silent zone partition then took 1,381 and 1,158 ms. The backoff of urgent probes
is now capped at 125 ms, unless pings show saturation (`many-clients.md`). In 12 pauses of a zone, with old and new clients side by side, a write took over 1 s in
7 and in 2. The cause of those two is unknown; both paused the metadata leader.

The independent check then saw one write take 1,372 ms, when its leader could not hear its peers but still answered pings. Those probes are not urgent, and
had no cap. A test with that sequence missed 1 s, so the cap now applies to all probes. Eleven repeats of the fault before the change did not show the delay again.

## A connection that outlives a partition

On separate machines, forwarded requests failed for 6 to 13 s after a 14 s partition had healed. The link kept its TCP connection, which was most likely in retransmission backoff; Raft's own connections are redialed, so leaders returned to a node that the routers could not reach yet. The simulated network has no such backoff and could not show it. A link that stays silent for 2 s after its ping timeout now replaces its connection. The price is that a write without an identity on that connection ends as unknown rather than waiting.

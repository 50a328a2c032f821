---
kind: decision
area: client
status: current
---
# Nodes push leaders

A client found a new leader by probing replicas, after it had noticed by itself that the last one was silent. Each client paid that
detection once, whenever its next request came, and slow answers under overload caused probes from all clients. Libraries in other languages
would have had to copy the thresholds. Now a stream subscribes, and its node sends the winner of each election.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who tells the client | Any replica, about its own shards. The client keeps one connection besides the leader's | Every node about every shard. That needs leaders in the metadata shard or in gossip, so a failover would wait for a second mechanism, at a cost of nodes times nodes |
| How the node notices | One comparison of terms after a replica is processed | Polling adds its interval to each failover. A callback from consensus widens its host interface for the same result |
| A slow reader | One shared snapshot, and a sequence number per stream. One step behind gets the changes, more gets all | A queue per stream needs a bound and a rule for its overflow |
| Changes of the placement | The client asks, on the same connection | A push of all 1,500 shards to each connection, for each step of a rebalance |
| The second connection | A replica that differs by client | The second of the placement, which would then send all pushes. The likely successor would save a dial, but its rank is private to consensus |
| A client without the cluster ID | Gets the routing, and then a refusal | Serving it would let a library omit the check that keeps a repeat away from another cluster |

Only the chosen designs were built.

## Numbers

Simulated time, one copyset, 50 clients per row, one write each, one run. "Without" disables only the node's publication.

| Fault, and when the write starts | Longest write without | With | Probes and retries without | With |
|---|---|---|---|---|
| Partition, after the election | 252 ms | 7 ms | 100 | 0 |
| Kill, after the election | 11 ms | 9 ms | 50 | 0 |
| Partition, at the fault | 329 ms | 328 ms | 300 | 300 |
| Kill, at the fault | 11 ms | 11 ms | 76 | 86 |

With a write in every shard each few milliseconds, the longest write of 35 silent faults fell from 364 to 345 ms. The election takes the rest.
A write that is slow for 1.9 s on a responsive leader now causes no probe.

`BenchmarkPush` delivers a change of 167 shards to 9,000 plaintext connections of one event loop, and reads it in the same process, in 185, 186 and 219 ms
on a busy machine. That is 21 to 24 µs per connection. The first guess was 10 µs, and the pause of 20 µs per subscriber that followed from it would have let
continuous changes take a whole core. It is now 40 µs. So with 10,000 subscribers, a change can wait 400 ms behind an earlier one.

The client also linked Raft's messages, through the record codec's use of package `wire`. A test of the imports now forbids that.

## What remains

[A later change](small-client.md) deleted the probes, and made the second connection the likely successor.

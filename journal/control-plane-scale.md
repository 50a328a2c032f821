---
kind: decision
area: fleet
status: current
---
# Control plane: polling cost and scale

## Problem

The idle 45-node cluster may spend 0.03 cores on polling, and one controller must keep up with 450 nodes and 15,000 shards.

## Polling

A status has 630 bytes without replicas and 20 KB with 167. The controller polls without them, and asks for them every tenth round
or while there is work. Each node has its own call in flight, and a round waits 200 ms at most, so a hung node delays nothing else.

Measured with a separate poller at 10 rounds/s against 45 idle nodes, on a shared host with a load average of 60:

| Round of 45 polls | CPU on the nodes | CPU in the caller |
|---|---|---|
| Without replicas | 39 ms | 19 ms |
| With replicas | 92 ms | 57 ms |

| Idle interval | Cores, computed from these costs | Cores above a second cluster built without polling |
|---|---|---|
| 1 s | 0.064 | 0.052 |
| 2 s | 0.032 | 0.042, 0.036 |
| 3 s (chosen) | 0.022 | not measured |

**Wrong guess:** 0.25 ms per light poll. It is 1.3 ms, of which the payload is a small part: a 32 times larger status costs only
2.6 times as much. So the interval was raised. Rounds are 500 ms apart while there is work, and an Admin call starts one at once.
The price is up to 3 s until a wiped node is noticed, which no client waits for.

Nodes could push changes instead, but the controller would still need a timeout per node, and every node would need to track the
metadata leader.

## 450 nodes and 15,000 shards

From the planner's model and benchmarks, on the same shared host:
`go test ./internal/cluster/placement ./internal/cluster/planner -v -run Tenfold -bench .`

| Measure | Result |
|---|---|
| Initial placement | 17 ms |
| Rebalance for one dead node, for 150 added nodes | 377 ms, 188 ms |
| Plan record, of the 1 MiB limit | 243 KB; 507 KB with a pending move of every shard |
| One poll of all nodes | 8.6 MB with replicas; 63 KB without (the model has no counters: 284 KB at the real 630 bytes) |
| Planning after a poll with replicas | 17 ms |
| 10 wiped nodes, 1,668 replicas | 2 rounds |
| 90 drained nodes, 15,079 replicas | 8 rounds |

The model's snapshots are instant and it allows 200 sequential steps per round, so the round counts show only that the controller
adds no wait per step. It does not model Raft.

Liveness runs the real transport of 450 nodes on the simulated network, with the peers that the real placement of 15,000 shards gives:
`go test ./internal/transport -v -run Tenfold`. A node has 4 peers, as one of 45 does, and sends 40 frames and 1,000 bytes per second. No
connection is lost without a fault. When a zone of 90 nodes loses power, every peer notices within 450 ms, and no other connection is
affected. The simulation has no CPU cost, and leaves out each leader's audit heartbeat every 5 s, which depends only on shards per node.

Extrapolated from the costs above, idle polling of 450 nodes takes 0.2 cores in total, 0.08 of them on the metadata leader. While
there is work, full polls take about 0.6 s of that node's CPU per round, which is the first thing to limit beyond this size: poll only
the nodes of unsettled shards.

Every node receives and syncs each topology (110 MB per version at this size), so finished moves are published in batches, at most one
per 20 ms times the node count.

## Creating 20,000 shards

`init --shards 20000` on five nodes failed after the 30 s timeout of the first `Join`. The node wrote the first states as a flush does, with one
table and one sync per shard, which took 31 s. A longer timeout would have kept a cost that grows with the shard count and the disk's sync time.
The states then shared one table, which the first compaction splits, and now share [at most 256](damaged-replicas.md). `init` takes 5 s and the cluster is healthy after 8 s, in one run on a busy
host. Opening the store still takes about 2 s of each `Join`.

Such a cluster works but is slow. With 20,001 replicas on every node, a load of 10 million keys left 72,000 table files per node and stalled the logs,
and 2,000 writes/s then had a median of 410 ms, without errors.

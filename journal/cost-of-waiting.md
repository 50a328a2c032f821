---
kind: bug
area: performance
status: current
---
# What idle nodes and waiting clients cost

**Found by** an independent check by a model, on a host that withheld CPU time: 300 clients used 6 to 7 cores while all nodes were down, 110 idle nodes on four cores did not become healthy, and
with 4,900 shards writes failed for 30 s after an overload.

## Waiting clients

300 clients with `services` at 5,000 writes/s, after all 45 nodes were killed, on a busy host. One run each, in intervals of 3 s after the first:

| Version | Dials/s | Cores | Where |
|---|---|---|---|
| Before | 34,000-37,000 | 4.8-5.2 | Each client dialed each node every 800 ms, and asked all 45 for the routing with gRPC twice a second |
| Failed nodes share one dial per 200 ms, and a failed refresh is repeated at two addresses | 2,700-5,100 | 1.2-1.7 | Sweeps 51%, mostly the searches of shards that have no node to ask |
| No shard searches while no node is reachable | 2,700 | 1.2-1.5 | Sweeps 32%. Two fifths of that checked the links in each sweep, which now happens in every tenth |

On 32 idle cores, the final code used 1.0 to 1.1 cores against 12.2 to 12.3 before, and 3.5 against 12.6 in the first 3 s. That is as much as these clients use while they are served, and not nothing.

When one node answers again, all others are dialed without waiting for their turn. They keep their own backoff, because 45 nodes that start one after another would otherwise get 450 dials/s from each client.
**The cost:** while `n` nodes are down and calls need them, the first that returns is found within `n` times 200 ms instead of 800 ms, unless a running node names it. A cluster at new addresses is found through one endpoint per 500 ms.

A client without calls has no sweeps, and sends one ping a minute. A slow request pinged the standby whenever it pinged the leader. It now does so only if the leader's answer takes until the next sweep.
The sweeps of a client with calls still run every 20 ms. The libraries of the other languages dial only the replicas that their calls need, and were not measured.

## Idle nodes

With cores of their own, both scripts passed without a change to the nodes: no write failed with 4,900 shards, and the 110 nodes were healthy 6 s after `init` and 28 s after a restart.

One of 45 idle nodes with 167 replicas uses 1% of a core, with 450 wake-ups, 97 segments and 1.4 dials per second. No part is large: the runtime's scheduler and monitor take 41%, the worker 12%, the heartbeats 7%, the
check of free space 7%, and statuses 7%. Its timers are the heartbeats and that check at 10 per second, the pause detector at 20, and the check of the directory's path at 4. Each keeps a promise, so none was changed.

The start is what is expensive. Each node asks all others for their topology, and each of those calls back to check the caller: 24,000 connections for 110 nodes, at once and with a timeout of 1 s. Four cores cannot
serve that, so most fail, and are repeated at four per node and second. Meanwhile heartbeats are late. A ninth of the CPU parsed `/proc/stat` for the `load` of those statuses, which the query now omits. The check no longer decodes the topology that it gets.

In one run each on four idle cores, 110 nodes were healthy 6.5 s after `init` instead of 10.8, and 13 s after a restart. Before, they were not healthy within about 35 s of it. The two changes were not measured apart,
and other changes lie between these builds.

**The start is still quadratic.** A bound on the first queries would delay each start by a second per group of silent nodes. Leaving out the call back needs another argument for why a copy of a node does no harm. Neither was built.

A later check measured what either could gain, with builds that are not safe. One run each, on four prioritized cores of a busy host:

| Build | Healthy after `init` | After a restart | CPU time of the script |
|---|---|---|---|
| Unchanged | 2.9 s | 10.6 s | 94 s |
| Without any call back | 1.8 s | 9.6 s | 83 s |
| Without the first query of all nodes | 1.7 s | 7.4 s | 74 s |

So the quadratic part is at most a third of the time. The query of all nodes cannot be left out: an old store may share no shard with a current one, and any single node may be the only reachable one that knows.
Taking the caller's identity from the answer to the node's own query would be safe, but saves at most half of the calls back, or about 0.5 s. It was not built.

## Tests

`TestSubmit_DialsTenTimesPerSecondWhileAllNodesAreDown` counted 3,066 dials in 20 s before, and allows 200. `TestSubmit_PingsNoStandbyWhileTheSlowLeaderAnswersPings` and `TestExchangeTopology_AsksForNoLoad` cover the other changes.

---
kind: measurement
area: fleet
status: current
---
# 225 idle nodes, and 6,000 shards

All runs shared a host of 32 vCPUs with other work, at a load average of 35 to 95.

`onelog dev --nodes 225 --shards 1500 -- --log-segment-size 4MiB` passed `status --check` after 18.8 and 17.2 s, against a target of 30 s. The nodes used 14 cores in the next 5 s,
and 8 cores from 6 s later, when four sampled nodes used 0.019 cores each.

`payments` at 100,000 writes/s on 45 nodes, with 200,000 accounts, for 8 or 9 s:

| Shards | Server µs per write, in three pairs of runs | p50, ms |
|---|---|---|
| 1,500 | 100, 94, 74 | 3.6, 4.1, 5.3 |
| 6,000 | 113, 108, 101 | 4.5, 5.0, 5.3 |

That misses the target of 10%. The third pair was of a later commit, and was profiled. A third of its difference is `handleTick`, which visits every replica in five loops:
`Tick`, `updateSpace`, `updateHealth`, `selectFlushes` and `GetFlushCandidates`. No function dominates, so these are probably cache misses. That cost is 0.8 cores at any rate.
The rest is spread over `Process`, system calls and table reads. One loop instead of five, or visits of only the changed replicas, were not tried.

---
kind: measurement
area: performance
status: current
---
# What the seams, the fixes and the admission controller cost

The seams were to keep `payments` within 3%. Each row has three runs that alternated with `9b471f3`, on an otherwise idle virtual machine with 32 vCPUs and a shared disk.
Every answer was verified. Latencies are in ms, in the order of the runs.

| Load | Version | Writes/s | p50 | p99 | Server µs per write |
|---|---|---|---|---|---|
| `payments`, 5 nodes, 167 shards | `9b471f3` | 100,000 | 4.38, 3.39, 3.34 | 14.7, 7.3, 7.4 | 104.3, 104.1, 102.8 |
| | `b80d55b` | 100,000 | 3.36, 3.44, 3.47 | 7.3, 7.6, 7.6 | 104.3, 104.7, 103.4 |
| `payments`, 45 nodes, 1,500 shards | `9b471f3` | 250,000 | 6.97, 6.37, 6.24 | 19.1, 19.6, 15.4 | 61.7, 56.8, 57.2 |
| | `9324c28` | 250,000 | 8.89, 7.04, 7.36 | 22.1, 73.7, 20.0 | 53.3, 54.8, 53.0 |
| The same on another host | `9b471f3` | 250,000 | 4.93, 6.94, 5.05 | 16.2, 709, 19.3 | 58.8, 51.9, 51.2 |
| | `26b2063` | 250,000 | 6.46, 4.70, 7.42 | 1,057, 24.1, 17.0 | 52.8, 53.7, 48.6 |
| `services`, 45 nodes, 250,000 offered | `9b471f3` | 153,000, 100,000, 179,000 | 1,221, 2,834, 942 | The timeout of 10 s | 110, 176, 96 |
| | `b80d55b` | 179,000, 81,000, 70,000 | 541, 1,434, 766 | 10,027, 8,585, 6,849 | 107, 229, 240 |

On five nodes the medians differ by 0.2% in CPU, 1.5% in p50 and 2.7% in p99.

On 45 nodes, the first three pairs suggested less CPU, fewer device bytes and a higher latency. **That was a wrong guess:** the next three pairs had both kinds of run on both
versions. A run with about 13,500 syncs/s has a p50 near 7 ms, and one with 17,500 a p50 near 5 ms, so the disk's state decides. These runs cannot resolve 3% of latency.

**`services` still collapses.** The admission controller turns most unknown outcomes into refusals (11,000 to 54,000 unknown, against 133,000 to 398,000), but the
goodput is no better, and two of its three runs were below all three of `9b471f3`. The host is short of CPU, and whether refused steps of a flow cost the difference was not examined.

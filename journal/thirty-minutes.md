---
kind: measurement
area: performance
status: current
---
# Thirty minutes of the main job

## Problem

The target for `payments` at 250,000 writes/s on 45 nodes, over 30 minutes, is a p99 of 10 ms, a p99.9 of 25 ms and 350 device bytes per replica write.
One run of `c8084187` on an idle host with 32 vCPUs missed all three:

    CGO_ENABLED=0 bench/timeline.py 60 --nodes 45 --shards 1500 --keys 10000000 --rate 250000 --warmup 60s --duration 30m

| Writes/s | Errors | p50 / p99 / p99.9, ms | The floor's p99, ms | CPU µs per write | Device bytes per replica write | Disk, GB |
|---|---|---|---|---|---|---|
| 250,000, verified | 0 | 2.73 / 14.5 / 131 | 3.9 | 55.6 | 372 | 58 |

The median second had a p99 of 5 to 9 ms in 29 of 31 minutes. In minutes 13 and 19 it had 14 to 16 ms while fewer syncs completed, and single seconds reached 553 ms.
The run was not traced. Its file system was ext4 without a journal, mounted with `discard`.

---
kind: measurement
area: performance
status: current
---
# What the fixes of format version 6 cost the main job

45 nodes, 1,500 shards and five replicas on one host with 32 vCPUs. Each series alternates `992f56b7` and the new commit three times, on a host of its own. Every answer was verified,
and no measured interval had an error. Latencies are in ms, in the order of the runs. The flags are those of [performance](../docs/reference/performance.md).

| Series | Load | Measure | `992f56b7` | New |
|---|---|---|---|---|
| `2e94b183` | `payments`, 250,000/s | p50 | 5.1, 4.7, 5.3 | 8.2, 5.4, 4.8 |
| | | p99 | 15.4, 9.7, 44.3 | 319.5, 18.4, 9.5 |
| | `transfer-hot`, 100,000/s | p50 | 8.5, 7.8, 7.4 | 9.2, 9.5, 9.8 |
| | | p99 | 15.0, 15.0, 14.5 | 18.4, 18.7, 16.6 |
| `a212914d` | `payments`, 250,000/s | p50 | 6.2, 5.4, 5.6 | 5.5, 7.2, 5.6 |
| | | p99 | 153.6, 13.1, 28.7 | 14.6, 48.1, 11.4 |
| | `transfer-hot`, 100,000/s | p50 | 10.4, 9.7, 9.7 | 10.4, 9.9, 10.4 |
| | | p99 | 23.0, 17.3, 18.7 | 20.4, 18.4, 18.9 |

- **`payments`** differs by less than its runs do. Its CPU time was 46 to 53 µs per write, against 49 to 57.
- **`transfer-hot`** had a p99 that was 2 to 4 ms higher on the first host, and within the old range on the second. Its CPU time is unchanged, and all nodes together use 0.5 to 0.7 GB more memory.
  The likely cause is that a transfer [logs 315 bytes instead of 242](reconciliation-moves-money.md). The changes were not measured apart.
- In the second series, one warm-up of each commit had errors, 9,665 and 13,379, probably before the hot shard had its own leader.

These runs are too short for compactions, so they do not show what [new table files](lost-write-to-reused-table.md) cost the p99 in the steady state. They run no feed and no archive.

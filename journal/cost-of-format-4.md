# What the fixes of format version 4 cost

Commits `1e4daa5` and `997c0c5` ran alternately, three times each, on one idle host: `payments` on 45 nodes with 1,500 shards and 1 million accounts, for 8 s after 15 s of warm-up.
Every answer was verified, and no request failed.

| | `1e4daa5` | `997c0c5` |
|---|---|---|
| 250,000 writes/s: p50, ms | 4.77, 4.35, 4.22 | 4.64, 4.35, 4.42 |
| The same: p99, ms | 15.5, 8.2, 8.2 | 9.1, 8.4, 8.8 |
| The same: CPU per write, µs | 59.2, 52.6, 52.6 | 56.9, 54.4, 55.2 |
| Saturation, writes/s | 648,000, 743,000, 859,000 | 689,000, 801,000, 579,000 |

The median saturation is 7% lower, and the median CPU time 5% higher. Both differences are within the spread of the runs.

The same method, on another day, timed the fixes up to `9056e2c`. Every answer was verified, and no request failed.

| | `1e4daa5` | `9056e2c` |
|---|---|---|
| 250,000 writes/s: p50, ms | 4.74, 4.89, 4.89 | 4.99, 4.32, 5.09 |
| The same: p99, ms | 15.2, 9.7, 10.0 | 10.0, 10.4, 10.4 |
| The same: CPU per write, µs | 59.0, 53.5, 54.5 | 57.9, 53.7, 58.3 |
| The same: disk bytes per write | 2,244, 2,251, 2,251 | 2,311, 2,366, 2,290 |
| Saturation, writes/s | 680,000, 600,000, 741,000 | 666,000, 680,000, 742,000 |

Only the bytes per write differ by more than the spread of the runs. They are 3% higher, presumably from the parity of the frames.

A third series timed the fixes up to `e466d4f`, again with every answer verified and no failed request. Its latencies were not recorded.

| | `1e4daa5` | `e466d4f` |
|---|---|---|
| 250,000 writes/s: CPU per write, µs | 61.2, 53.4, 55.8 | 58.1, 58.2, 56.6 |
| The same: disk bytes per write | 2,222, 2,274, 2,261 | 2,328, 2,336, 2,349 |
| Saturation, writes/s | 616,000, 813,000, 636,000 | 672,000, 693,000, 631,000 |

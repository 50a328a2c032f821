---
kind: measurement
area: performance
status: current
---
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

Two further series timed `1ac7c07` and then `361b9d1`, which differ only in the start of a store. Each ran on a fresh host, with every answer verified and no failed request.

| | `1e4daa5` | `1ac7c07` | `1e4daa5` | `361b9d1` |
|---|---|---|---|---|
| 250,000 writes/s: p50, ms | 4.51, 4.99, 5.41 | 4.89, 6.59, 5.12 | 5.38, 4.58, 4.09 | 4.58, 4.77, 5.28 |
| The same: p99, ms | 12.6, 11.6, 12.9 | 12.7, 18.8, 12.7 | 16.6, 9.0, 7.8 | 10.0, 9.4, 13.3 |
| The same: CPU per write, µs | 57.2, 54.2, 56.8 | 56.2, 63.1, 59.9 | 60.1, 54.1, 51.9 | 56.2, 57.8, 57.0 |
| The same: disk bytes per write | 2,260, 2,243, 2,241 | 2,344, 2,236, 2,327 | 2,228, 2,275, 2,305 | 2,370, 2,356, 2,307 |
| Saturation, writes/s | 640,000, 304,000, 440,000 | 412,000, 392,000, 392,000 | 600,000, 383,000, 436,000 | 343,000, 429,000, 455,000 |

Over the six runs, the median saturation is 8% lower, the median CPU time 3% higher, and the median of the disk bytes 4% higher. The ranges overlap for all three.
Both versions saturated far lower than in the earlier series, mostly with a p99 of seconds. The first run on each host was the fastest, and that was always one of `1e4daa5`. The cause was not traced.

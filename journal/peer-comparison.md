---
kind: measurement
area: performance
status: current
---
# OneLog against Dragonboat and etcd

The targets are twice Dragonboat's saturation at half its CPU per write. **Both hold on 5 nodes. On 45 nodes the CPU
holds, and the throughput is borderline: 1.9, 2.1 and 2.0 times in the last three series.** The machine is that of `baseline.md`, and the drivers are in `peer-benchmarks.md`.
Every run verified. Each series had a new virtual machine, so compare only within a series.

## Series 1: `26d1361`

`payments`, 1 million accounts, 10 s after 2 s of warm-up on a new cluster, three alternating rounds.

| Nodes | System | In flight | Writes/s | CPU per write, µs | p99, ms | Device bytes per write |
|---|---|---|---|---|---|---|
| 45 | OneLog | 131,072 | 456,000, 521,000, 543,000 | 42.6, 40.0, 38.5 | 3,818, 3,441, 3,260 | 1,749, 1,752, 1,807 |
| 45 | Dragonboat | 200,000 | 271,000, 309,000, 335,000 | 94.4, 83.4, 77.1 | 1,966, 2,834, 2,490 | 1,512, 1,489, 1,521 |
| 5 | OneLog | 65,536 | 792,000, 748,000, 885,000 | 21.7, 22.8, 20.3 | 590, 565, 334 | 1,473, 1,509, 1,419 |
| 5 | Dragonboat | 100,000 | 212,000, 223,000, 219,000 | 107.5, 102.7, 104.1 | 1,606, 1,524, 1,565 | 2,052, 1,966, 2,046 |

The medians give 1.69 times at 48% of the CPU on 45 nodes, and 3.6 times at 21% on 5. The vCPU wait of whole rounds of 110 to
150 s was 151, 36 and 2 s for OneLog, and 72, 14 and 13 s for the peers. etcd, in one 4 s run on 50,000 accounts, saturated at
22,400 writes/s and 454 µs.

These device bytes are no measure of wear. About 800 of OneLog's on 45 nodes are the zero fill of a new log, and the runs are
too short for either system's steady compaction.

The same rounds measured the open-loop points in `bench/plot/latency.csv`, 4 s each. OneLog's followed the saturation run on
its cluster, and each peer's had a new cluster. Only the last point on 45 nodes had errors: 9,406 at an offered 500,000.

| Also measured | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `hot-key`, 45 and 5 nodes, 65,536 in flight | 101,000, 133,000 | 103,000, 139,000 | 106,000, 159,000 |
| `read-only`, the same | 1,121,000, 1,345,000 | 1,115,000, 1,296,000 | 1,305,000, 1,422,000 |
| Sync and round trip, µs | 153, 103 | 136, 94 | 119, 99 |
| Unloaded p50 in ms: 5 nodes, 1 shard | 1.05 | 1.05 | 0.90 |
| 5 nodes, 1,500 shards | | 1.20 | 0.99 |
| 45 nodes, 1 shard | 1.09 | | |
| 45 nodes, 1,500 shards | 1.50 | 1.27 | 1.16 |

## Series 2: the client's overload limit costs throughput

`a9b6832` had reached 608,000 with a p99 of 0.5 s, so series 1 looked like a regression. Each of these clusters of 45 nodes was
driven for 8 s by its own generator and client, then for 4 s by the other commit's, with 131,072 in flight.

| Servers | Client | Writes/s | p99, ms | Retried refusals |
|---|---|---|---|---|
| `a9b6832` | `a9b6832` | 404,000, 571,000, 639,000 | 2,228, 358, 287 | 338,000, 23,000, 0 |
| `a9b6832` | `e9b99eb` | 470,000, 531,000, 544,000 | 1,794, 2,245, 1,909 | 1.1 to 1.7 million |
| `e9b99eb` | `e9b99eb` | 513,000, 538,000, 522,000 | 3,244, 2,916, 3,523 | 3.4 to 3.8 million |
| `e9b99eb` | `a9b6832` | 599,000, 606,000, 602,000 | 492, 363, 428 | 7,000 to 11,000 |

The vCPU wait was 21, 15 and 1 s with the old servers, and about 2 s with the new. The loss of about 13% follows the client
and generator, not the servers. The newer client refuses lasting overload itself (`overload.md`), and the closed loop retries
each refusal. I did not bisect, so that cause is inferred from the refusal counts.

## Series 3: `d40bdad`, fewer requests in flight

**Wrong guess:** that a lower limit would avoid the refusals and recover the rate. 45 nodes, 8 s, on a busier host.

| System | In flight | Writes/s | CPU per write, µs | p99, ms | vCPU wait, s in about 30 |
|---|---|---|---|---|---|
| Dragonboat | 200,000 | 222,000, 300,000, 325,000 | 104.8, 84.9, 77.7 | 2,933, 2,523, 1,778 | 65, 25, 18 |
| OneLog | 65,536 | 462,000, 456,000, 446,000 | 43.3, 43.8, 46.2 | 1,614, 1,425, 1,688 | 28, 46, 31 |
| OneLog, 4 s more | 40,000 | 459,000, 431,000, 443,000 | 45.4, 46.4, 46.3 | 289, 260, 274 | |

That is 1.52 times at 52% of the CPU. At 40,000 the refusals almost stop and the p99 recovers, but the rate does not.

## After steady followers

Three alternating rounds each, with 1 million accounts. `steady-followers.md` has the changes.

| Commit, warm-up and duration | Nodes | System | Writes/s | CPU per write, µs | p99, ms | Steal, s |
|---|---|---|---|---|---|---|
| `641918f`, 8 and 10 s | 45 | OneLog | 581,000, 634,000, 622,000 | 38.0, 34.8, 35.4 | 391, 610, 832 | 13, 1, 2 |
| | 45 | Dragonboat | 307,000, 325,000, 338,000 | 87.3, 83.0, 79.7 | 2,589, 2,261, 2,130 | 1, 3, 0 |
| `5289661`, 25 and 15 s | 45 | OneLog | 432,000, 332,000, 539,000 | 47.8, 52.8, 39.2 | 3,670, 3,621, 1,270 | 136, 99, 64 |
| | 45 | Dragonboat | 190,000, 210,000, 217,000 | 132.5, 119.4, 114.2 | 4,489, 3,981, 4,948 | 81, 93, 111 |
| `5289661`, 8 and 7 s | 5 | OneLog | 699,000, 707,000, 798,000 | 26.0, 26.2, 24.0 | 1,155, 1,229, 836 | 44, 27, 10 |
| | 5 | Dragonboat | 184,000, 187,000, 200,000 | 114.8, 117.3, 114.4 | 1,958, 1,819, 1,794 | 80, 30, 35 |
| `3cbcd3b`, 25 and 10 s | 45 | OneLog | 545,000, 508,000, 538,000 | 37.6, 39.7, 39.6 | 1,983, 2,327, 1,917 | 87, 84, 12 |
| | 45 | Dragonboat | 213,000, 264,000, 282,000 | 117.2, 100.4, 94.2 | 3,588, 3,818, 3,867 | 167, 21, 16 |

On 45 nodes the medians give 1.92, 2.06 and 2.04 times, and single rounds range from 1.6 to 2.6. Dragonboat is slower after the longer warm-up. The longer warm-up is meant to pass
the zero fill of a new log: in one 60 s run, OneLog rose from about 385,000 to 470,000 writes/s once its log had wrapped.

OneLog's points in `bench/plot/latency.csv` are now of `5df1857`, on one cluster per shape after its log had wrapped.

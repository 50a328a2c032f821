---
kind: measurement
area: performance
status: current
---
# The baseline

The tag `baseline` is `2f631901cc2bdcb8f2acf207cb36455bcfe39fcd`. It runs `payments` for 5 minutes on 45 nodes and 1,500 shards
with flushes and truncation, every answer verified and no errors, and idles under half a core. Earlier commits were not
put through this run.

## Method

One otherwise idle virtual machine with 32 AMD EPYC vCPUs, `CGO_ENABLED=0`, and each commit's defaults for
`onelog dev --nodes 45 --shards 1500`. Idle cores are the nodes' `/proc/PID/task/*/schedstat` over 10 s, before any data.
"vCPU wait" is the time for which all vCPUs together waited for the host, which other machines share.

## Five minutes, 10 million accounts

One run each, with the commit's own generator and client. **The loads differ**, so the columns are no ratio.

| | `baseline`, `--rate 0 --duration 5m` | `a9b6832`, `--rate 250000 --warmup 1m --duration 4m` |
|---|---|---|
| Idle cores | 0.42 | 0.43 |
| Writes/s | 259,698 | 249,828 |
| p50 / p99 / p99.9 / maximum, ms | 58 / 569 / 1,057 / 2,034 | 30 / 143 / 245 / 465 |
| Verified; errors; elections | Yes; 0; 0 | Yes; 0; 0 |
| Flushes; truncated segments | 97,231; 3,707 | 81,085; 3,157 |
| Server CPU per write | 90 µs | 92 µs |
| Log payload, padding, overhead, bytes per write | 783, 57, 83 | 789, 65, 25 |
| Flush, compaction, expiry | 296, 138, 66 | 297, 190, 81 |
| Device | 1,522 | 1,595 |
| RSS every minute from the preload's start, GB | 20, 25, 33, 38, 39 | 19, 25, 32, 36, 36 |
| Largest node | 878 MiB | 878 MiB |
| vCPU wait, s | 363 of 382 × 32 | 117 of 454 × 32 |

Overhead is mostly the zero fill of the log's first pass. At `a9b6832` the worst p99 of a second was 72 to 97 ms in the first
two minutes, and up to 315 ms in the last, after expiry had begun. Short runs therefore understate the p99 by half or more.

The same cluster then ran 20 s at 25,000 writes/s (p50 5.3, p99 14 ms, 20 cores) and 20 s at saturation with 131,072 in flight
(528,000 writes/s, 42 µs, p99 428 ms). `docs/performance.md` has their bytes.

## Alternating short runs, 1 million accounts

The generator and Go client of `a9b6832` drove both, so this compares only the servers. Each new cluster ran 6 s at 250,000
writes/s and then 8 s at saturation with 131,072 in flight. All runs verified, without errors or elections.

| Three runs | `baseline` | `a9b6832` |
|---|---|---|
| Saturation, writes/s | 455,000, 460,000, 462,000 | 577,000, 608,000, 616,000 |
| CPU per write, µs | 48.2, 47.8, 48.0 | 36.6, 34.5, 34.0 |
| p99 at saturation, ms | 2,040, 844, 651 | 664, 520, 373 |
| p50 at 250,000, ms | 27, 36, 26 | 24, 23, 22 |
| p99 at 250,000, ms | 170, 440, 242 | 65, 55, 54 |
| vCPU wait, s | 4.4, 7.9, 7.4 | 8.4, 6.4, 6.3 |

The servers gained 32%. The step from 260,000 to 460,000 on the baseline's servers mixes a newer client, more requests in
flight, fewer accounts and a shorter run. The client changed again afterwards and lost some throughput: `peer-comparison.md`.

# Data beyond memory

## Problem

A production node is expected to hold 222 million keys and 133 or 667 GB. No cluster run had come near that key count, so throughput, wear, memory, restart and rebuild at size were unknown.

## Conditions

Five machines as in `separate-machines.md`, with TLS and 167 shards. Traffic goes through tunnels that use the machines' cores, 0.35 of a core here. The disks are virtual, and the host may cache them, so cold reads may be faster than on a real device.

There were 10,090,910 accounts, each with a balance and 21 random records of 48 bytes: 222 million keys, and 13 to 16 GB of tables per node. A disk had 24 GB free. The memory budget and the log retention were 2 GiB each. Another process held all other memory but 2.5 GiB of page cache, so the data was over three times the memory.

## Steady load

`payments` at 27,800 writes/s, directly after the preload. One run each, and both verified every answer.

| | `26f49c9`, 1 worker | `769d63d`, 2 workers |
|---|---|---|
| Preload | 480 s | 364 s |
| Leadership transfers per node in it | 520 to 600 | 7 to 67 |
| Elections in it, after the first of each shard | 209 | 2 |
| Refusals in the 10 s warm-up | 13,294 | 7,259 |
| Measured | 30 minutes | 10 minutes |
| Writes/s | 27,800 | 27,804 |
| Write p50 / p99 / p99.9, ms | 15 / 69 / 136 | 13 / 56 / 160 |
| Slowest write | 1,838 ms, at the start | 430 ms |
| Errors | 0 | 4 refusals |
| Elections | 0 | 0 |
| Peak RSS, of a 2,048 MiB budget | 2,072 MiB | 2,086 MiB |

In the long run, RSS stayed between 2,008 and 2,069 MiB at its peak in each 5 minutes, with no growth. The live heap was 700 MB, of which 512 were block cache. A server used 1.6 to 1.8 cores, and read 22 to 27 MB/s in 530 to 610 operations/s. Lookups were 27% of its profile.

Saturation was 173,000 writes/s for 45 s (`769d63d`), against 214,000 with small data. That run, the restarts and the rebuild used the long run's data, but drew from only 1.1 million of its accounts.

## Device bytes per write, per node

| Commit | Minutes after the preload | Log payload | Padding and overhead | Flush | Expiry | Compaction | Total |
|---|---|---|---|---|---|---|---|
| `26f49c9` | 5 to 30 | 163 | 108 | 65 | 25 | 672 | 1,033 |
| `26f49c9` | 25 to 30 | 164 | 164 | 66 | 32 | 20 | 446 |
| `769d63d` | 0 to 10 | 162 | 144 | 68 | 5 | 869 | 1,248 |

The kernel counted 1,085 for the first row. Padding depends on the machine's sync rate: 60 to 177 bytes between nodes.

**The steady state is not established.** Compaction wrote 730 to 990 bytes in every 5 minutes until minute 25, and then almost stopped, while the median p99 of a second fell from 52 to 29 ms. I first reported 811 bytes from minutes 5 to 14 as steady, which was wrong. It led to a cap on the base level (`engine-compaction.md`), but the run with the cap wrote as much. The likelier cause is the preload's backlog, though a cycle longer than the run would look the same. Settling it needs a run of several hours.

## Restart and rebuild

All on `769d63d`, with 16 GB of tables and about 370 MB of log to replay.

| | Result |
|---|---|
| SIGKILL under load, page cache dropped, start to `/readyz` | 1.0 and 2.1 s |
| The same for all five idle nodes, three together and two 5 s later | 1.4 to 1.9 s |
| Wiped node, start to `/readyz`, under load | 99 s |
| Transfer | 18.3 GB in 96 s, 191 MB/s, giving 14.2 GB of tables |
| Median p99 of a second before, during and after the rebuild | 23, 45 and 19 ms; worst second during it 130 ms |
| Elections | 33 for the wiped node's leaderships, and none from the transfer |
| Longest write gap, and errors, over both restarts and the wipe | 335 ms, and 0 |

The rebuild misses both of its targets: 200 MB/s, and a p99 within 1.5 times normal. With five nodes, every request involves a sender.

## A failed run

A further run on `769d63d` ended while it read all existing accounts, with 32,768 requests in flight. One read got no answer in 2 minutes, while 7 million others did. The cluster was healthy and the key readable afterwards. One node refused about 1,000 requests/s throughout, so I suspect that a refused request can starve. That was later reproduced in simulated time, with one shard at 100 writes/s and 1,024 requests in flight: 992 of 20,000 failed after 2 minutes, where a queue would have delayed each by 10 s. The client's limiter refuses without a queue, and the load generator gave each freed slot to a new request at once, while a refused one waited 20 to 100 ms. `bdbe0c6` changed the generator. Any caller that retries like that can still starve a request.

## Extrapolation

**Nothing in this table was measured.** The key count is already full, so larger data means larger values.

| | 133 GB | 667 GB | Assumption |
|---|---|---|---|
| Rebuild | 12 to 15 minutes | 58 to 77 minutes | 191 MB/s of stream or 144 MB/s of tables, from four peers |
| Restart | 2 s, at worst 18 s | 2 s, at worst 88 s | Replay is bounded. The worst case scales the whole time with the data; the split was not measured. |
| Memory | The budget | The budget | Caches are bounded, but table metadata grows. |
| Tables of 8 MiB | 16,000 or more | 80,000 or more | The engine keeps at most 16,384 open. |
| Log and flush bytes per write | 340 to 400 | 340 to 400 | Written values stay as in `payments`. |
| Total writes per node and day | 1.1 to 3 TB, or more | 1.1 to 3 TB, or more | The measured 446 to 1,248 bytes. Compaction and expiry rewrite cold data, so they will grow, by an unknown factor. |

Throughput cannot be extrapolated: the page cache would cover 2% or 0.4% of the data instead of 16%, and the device's read latency would decide.

---
kind: measurement
area: performance
status: current
---
# Data beyond memory

## Problem

A production node is expected to hold 222 million keys and 133 or 667 GB. No cluster run had come near that key count, so throughput, wear, memory, restart and rebuild at size were unknown.

## Conditions

Five machines as in `separate-machines.md`, with TLS and 167 shards. Traffic goes through tunnels that use the machines' cores, 0.35 of a core here. The disks are virtual, and the host may cache them, so cold reads may be faster than on a real device.

There were 10,090,910 accounts, each with a balance and 21 random records of 48 bytes: 222 million keys, and 13 to 16 GB of tables per node. A disk had 24 GB free. The memory budget and the log retention were 2 GiB each. Another process held all other memory but 2.5 GiB of page cache, so the data was over three times the memory.

## The first runs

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

These runs did not establish the steady state. Compaction wrote 730 to 990 bytes in every 5 minutes until minute 25, and then almost stopped. I first reported 811 bytes from minutes 5 to 14 as steady, which was wrong. It led to a cap on the base level (`engine-compaction.md`), but the run with the cap wrote as much. The next run explains the high figure. It did not reproduce the fall to 20 bytes, so that was no steady state either.

## The 90-minute run

The same load and data, on `7e5e090` with switches for the engine's settings and a log of the level sizes. Each node had its own settings, so all saw the same writes. Three were restarted in minutes 8 and 9, to replace an experiment (`expiry.md`), and one again in minute 36. The preload was resumed after a failure at 84%, so a few accounts may lack their records. Latency is that of the mixed cluster.

It applied 27,779 writes/s and verified every answer. Write p50, p99 and p99.9 were 14, 63 and 319 ms, including the restarts and the rebuild below. In minutes 10 to 80, the median p99 of a second was 36 ms, and 16 requests were refused. Another 57,097 were refused from minute 81 on. `onelog verify` found six sampled shards equal across the engine settings.

Compaction and expiry bytes per replica write:

| Minutes | Engine of `9714680`, two nodes | Base level of 0.4 GB only | **Also discarding expired values (`573cc42`)** |
|---|---|---|---|
| 0 to 10 | 803-897 and 5 | | 608 and 0, while the base level shrank |
| 10 to 20 | 701-795 and 18-25 | | 130 and 15 |
| 20 to 30 | 673-757 and 30-40 | | 167 and 16 |
| 30 to 40 | 711-826 and 51 | | 156 and 10 |
| 40 to 50 | 610-689 and 71 | 136 and 31 | 156 and 21 |
| 50 to 60 | 620-664 and 72 | 256 and 36 | 162 and 11 |
| 60 to 70 | 567-629 and 176-189 | 268 and 52 | 176 and 16 |
| 70 to 80 | 493-572 and 210-219 | 327 and 77 | 161 and 28 |

| Minutes 10 to 80 | Log payload | Padding and overhead | Flush | Compaction | Expiry | Total | With the file system | Table reads, MB/s | Tables, GB |
|---|---|---|---|---|---|---|---|---|---|
| Engine of `9714680` | 163 | 145-157 | 66 | 653-679 | 91-94 | 1,121-1,155 | 1,165-1,199 | 26 | 14.3 to 16.8 |
| Engine of `573cc42` | 163 | 120 | 65 | 158 | 17 | **523** | 565 | 7 | 14.0 to 15.8 |

| Level sizes in minute 80, GB | 0 | 4 | 5 | 6 |
|---|---|---|---|---|
| Engine of `9714680` | 0.27 | | 4.4, and 6.4 until the rewrites began | 12.0 |
| Engine of `573cc42` | 0.30 | 0.40 | 2.1 | 13.0 |

The old engine copied its full base level in each compaction of level 0, until rewrites began to empty it after an hour: see `engine-compaction.md`. It had not settled after 80 minutes.

**The new engine's compaction is steady from minute 10, at about 160 bytes.** Levels 4 and 5 stay at their target sizes. Compactions into levels 4, 5 and 6 write 56, 56 and 47 bytes. Expiry is not steady yet, because only the hottest shards have been rewritten: an average shard needs about three hours. It then costs four bytes per expired key byte, which the benchmark measures as 59 bytes per write over whole cycles. **The total should therefore converge to about 570 bytes,** give or take 50 for the machine's padding.

### Memory

RSS had been 2% over the budget. The runtime's memory limit was the whole budget, but it does not count the executable's mapped pages, which are 22 to 27 MiB. `9d50d31` lowers the limit by 48 MiB and 1/64 of the budget. In this run, the node without that change peaked at 2,078 MiB, and the four with it at 1,992 to 2,004, of 2,048. None grew over time. The highest peak with the change was 2,029 MiB, in `double-logging.md`.

## Restart and rebuild

First on `769d63d`, with 16 GB of tables and about 370 MB of log to replay.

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

Again in minutes 80 to 85 of the 90-minute run, under load, with 16 GB of tables and 364 to 386 MB of log:

| | Result |
|---|---|
| SIGKILL, page cache dropped, start to `/readyz`, two nodes | 1.4 and 1.4 s |
| Wiped node, start to `/readyz` | 166 s |
| Transfer | 18.8 GB at 114 MB/s, giving 14.6 GB of tables |
| Median p99 of a second in the 45 s before, during and after the rebuild | 244, 193 and 57 ms |
| Longest write gap of the run | 816 ms |

This rebuild was slower. One sender lost 0.3 to 2 vCPUs to steal from a minute before it, had syncs of 4 to 9 ms, and refused requests. The transfer never exceeded 150 MB/s, though, and one run cannot tell whether the machines or the code explain that.

## A failed run

A further run on `769d63d` ended while it read all existing accounts, with 32,768 requests in flight. One read got no answer in 2 minutes, while 7 million others did. The cluster was healthy and the key readable afterwards. One node refused about 1,000 requests/s throughout, so I suspect that a refused request can starve. That was later reproduced in simulated time, with one shard at 100 writes/s and 1,024 requests in flight: 992 of 20,000 failed after 2 minutes, where a queue would have delayed each by 10 s. The client's limiter refuses without a queue, and the load generator gave each freed slot to a new request at once, while a refused one waited 20 to 100 ms. `bdbe0c6` changed the generator. Any caller that retries like that can still starve a request.

## Extrapolation

**Nothing in this table was measured.** The key count is already full, so larger data means larger values.

| | 133 GB | 667 GB | Assumption |
|---|---|---|---|
| Rebuild | 12 to 25 minutes | 58 to 126 minutes | From 191 MB/s of stream to 88 MB/s of tables, from four peers |
| Restart | 2 s, at worst 18 s | 2 s, at worst 88 s | Replay is bounded. The worst case scales the whole time with the data; the split was not measured. |
| Memory | The budget | The budget | Caches are bounded, but table metadata grows. |
| Tables of 8 MiB | 16,000 or more | 80,000 or more | The engine keeps at most 16,384 open. |
| Levels below 0 | 4 | 5 | Pebble's sizing from a base level of 0.4 GB. There are 3 at 16 GB. |
| Compaction bytes per write | 210 to 250 | 260 to 340 | Each further level takes the 20 bytes per write that survive, and writes 50 to 90. |
| Total bytes per write | 610 to 730 | 660 to 820 | Also 163 of payload, 110 to 190 of padding, 65 of flush and 59 of expiry, which do not depend on the size |
| Total writes per node and day | 1.5 to 1.8 TB | 1.6 to 2.0 TB | 27,800 writes/s, with the values and the TTL of `payments`. Longer TTLs cost more. |

Throughput cannot be extrapolated: the page cache would cover 2% or 0.4% of the data instead of 16%, and the device's read latency would decide.

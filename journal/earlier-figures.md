---
kind: decision
area: performance
status: current
---
# The manual has only figures of its own release

## Problem

The performance and failure pages had grown by one table per measurement. At `c8084187` they mixed `9b471f3`, versions before it and versions after it.
`services` had three rates, and a reader could not tell which one described the binary that they had built.

## Decision

A figure stays only if code of format version 5 produced it, and each measure appears once. Labelling every figure with its commit was the alternative. It keeps more
numbers, but those of separate machines preceded credits, pushed leaders and runs, so they described another system. The cost is that the sizing page has lost
its longest run beyond memory, which [data-size.md](data-size.md) has.

The faults were measured again. That found three scenarios that no longer ran, because the gate covered only four of 26:

| Scenario | Defect |
|---|---|
| `restart`, `held-flush` | They read `--log-replay-budget` from the nodes' command, which no longer had it, and failed with a parse error |
| `corrupt-disk` | It overwrote 64 bytes of each log file. The node started without a rebuild, as it should with a parity in each frame, and the scenario waited until its timeout |

## The pages at `c8084187`

Unless a row says otherwise, the figures of throughput are of `9b471f3` on one host with 32 vCPUs. "This release" means a version between `9b471f3` and `c8084187`. The sections
from "Interfaces and workloads" to "Restart and rebuild" are of versions before `9b471f3`, and so are the last seven other faults. Latencies are in ms.

### 45 nodes and 1,500 shards

Each range covers three runs of 15 s on a new cluster with 1 million accounts.

| Load | Writes/s | p50 | p99 | Errors | Server µs per write |
|---|---|---|---|---|---|
| The floor | 250,000 | 3.3 | 5.9-6.6 | | |
| `payments` | 250,000 | 4.9-5.1 | 10.0-13.8 | 0 | 54-56 |
| `payments`, 10 million accounts, one run of 1,100 s on another host | 250,000 | 3.5 | 17.9 | | |
| `payments`, 2,000 clients, 250,000 offered | 198,000-253,000 | 980-10,000 | 2,400-11,800 | 0-2.2 million | |
| `payments` at saturation | 282,000-560,000 | 32-39 | 4,000-10,600 | 0-611 | 34-42 |
| Dragonboat at saturation, without deduplication | 241,000-275,000 | 221-606 | 1,500-6,300 | 0 | 83-106 |

The long run reached compaction only in its last minutes, so it is not the steady state.

These are runs of this release on other such hosts, of at most 40 s with the warm-up, and single unless noted:

| Load | Writes/s | p50 | p99 | Errors | Server µs per write |
|---|---|---|---|---|---|
| `payments` | 500,000 | 8.1 | 24 | 0 | 37 |
| `services`, 300 clients, 250,000 offered, seconds 3 to 9 | 231,000 | 61 | 204 | 52,000 | 78 |
| The same load, seconds 25 to 40, with 6 cores taken by other tenants | 106,000 | 485 | 6,500 | 0.9 million | 146 |

**One host cannot carry `services` at 250,000 writes/s.** The load takes all its CPU, and writes about 1,000 MB/s to the one disk that 45 nodes share. After 8.5 GB the disk of these runs took only
about 360 MB/s, also from a plain writer, which is 90,000 writes/s. The excess is then refused, or waits.
A host whose disk kept up made 184,000 writes/s at a p99 of 125 ms, beside other work on 2 cores.

### One copyset

This is a ninth of that fleet as production would use it: TLS, 2,000 clients and an idempotency key on every write. The data fits in memory.
Each range covers three runs.

| Writes/s | p50 | p99 | Server µs per write | Device bytes per write, on all five nodes |
|---|---|---|---|---|
| 27,800 | 2.5-2.7 | 5.8-7.5 | 237-239 | 4,470-4,560 |
| 55,600 | 3.0-4.2 | 8.3-10.6 | 143-148 | 3,880-3,970 |
| 111,000 | 9-21 | 29-125 | 103-138 | 3,550-3,810 |
| 111,000, two runs of this release of 7 and 8 s, on other hosts | 8.0-8.9 | 22-23 | 159-162 | 3,610-3,690 |

### The change feed

**Catching up at 1,000,000 changes/s is met in two of three runs on 45 nodes. A write p99 within 1.1 times is not met.** One `onelog feed` reads everything, with a cut every second.
The delay counts from a write's acknowledgement. Catching up is measured on an idle cluster, from the command's start to its first cut.

| `payments` | 55,600/s on 10 nodes, three runs | 250,000/s on 45 nodes |
|---|---|---|
| Catch-up, changes/s | 947,000, 1,032,000, 881,000 | 889,000, 1,027,000, 1,051,000 |
| Delay p99 | 34, 34, 35 | 135 |
| Write p99 before | 29.8, 9.3, 7.1 | 22.8 |
| With the consumer | 7.6, 23.7, 11.3 | 63.0 |
| With the archive too | 21.6, 16.5, 15.6 | 53.2 |
| Log payload per write, before and with both | 821 and 822-823 bytes | 811 and 810 bytes |
| Highest age of the restore point | 1.2 s | 1.7 s |

On 45 nodes, catching up follows 8 s of `onelog bench --keys 100000` on a new `onelog dev` cluster. The other figures there are of one run, in which the host's vCPUs waited for 3% of their time.
In two more they waited for 15%: the cluster fell seconds behind, once without any reader, catching up reached 780,000 changes/s, and the restore point's age 4.1 s.

### Transfers

**The goal of 100,000 `transfer-hot` a second at a p99 of 20 ms is met only while no other tenant takes CPU time from the host.** These are runs of 6 to 9 s on
45 nodes and 1,500 shards with 100,000 accounts. The debit has `omit_result`.

| Load | Transfers/s | p50 | p99 | Failed or restarted | Server µs | Device bytes |
|---|---|---|---|---|---|---|
| 100,000 offered, one run | 100,000 | 7.9 | 15.6 | 0 | 143 | 3,150 |
| The same with 10 to 20% of the CPU time stolen, three runs | 98,000-99,000 | 16-29 | 41-514 | 0-0.6% | 162-167 | 2,100-2,300 |
| 8,192 in flight, one run | 159,000 | 17 | 209 | 0 | 103 | 2,120 |

The limit is the one worker of the hot shard, which gets a leader of its own about 5 s after the load begins. Until then the p99 is 40 ms or more.
The device bytes lack most flushes, because the runs are short.

### Other ledger loads

Each range covers two runs of 4 to 16 s, on 45 nodes and 1,500 shards with 100,000 accounts. The flags follow `bench/run.sh --nodes 45 --shards 1500 --keys 100000`.

| Load | Flags | Result |
|---|---|---|
| Saturation | `--workload transfer --rate 0 --max-in-flight 16384 --warmup 10s --duration 8s` | 239,000-253,000 transfers/s at a p99 of 160-164, with 72-74 server µs and 1,610-1,620 device bytes each |
| The debit returns the balance | `--workload transfer-hot --return-balance --rate 10000 --warmup 3s --duration 4s` | A p50 of 8.3-8.5 and a p99 of 24-29. 0.1% restarted |
| | The same with `--rate 30000` | A p50 of 14-18 and a p99 of 46-63. 0.2% restarted |
| 107,000 holds expire at one instant | `--workload hold --rate 120000 --warmup 1s --duration 16s --hold-ttl 2s --expiry-interval 20s` | A sample of one in 16 was refunded within 194-211 ms |

The goal of 160,000 transfers/s is met, and that of 440,000 is not. The device bytes have only 90 bytes of flushes and no merges of runs, so the goal of 2,000 is not shown for the steady state.

While one of the nine copysets has no majority, transfers among the others have a p99 of 14.7-14.8 instead of 12.5-13.1:

`onelog erase` of a million records took 2.7 to 2.9 s, in three runs on five nodes with `--cpus 2` and 16 shards, on a busy host. In its worst second, 2,000 other transfers/s had a p99 of 150 to 160 ms.

### Interfaces and workloads

Five nodes with 167 shards at saturation, in three runs of 2 to 8 s of `bench/run.sh --rate 0`, with cached data:

| Further flags | Thousands of writes/s, or of reads/s for reads and scans |
|---|---|
| None: `payments` through the Go client | 859-934 |
| `--workload read-only --max-in-flight 16384` | 1,686-1,841 |
| `--workload hot-key --max-in-flight 4096` | 385-429 |
| `--workload scan --keys 10000 --max-in-flight 512` | 163-184 |
| `--workload authorize --max-in-flight 4096` | 69-79 |
| `--interface unary --max-in-flight 1024` | 80-84 |
| `--interface http --max-in-flight 1024` | 52-58 |

On five nodes, `bench/peers/run.sh` saturated Dragonboat at 187,000 writes/s, and etcd at 22,400. Neither deduplicates.

### Separate machines

These are 45 virtual machines with 4 vCPUs on shared hosts, in five zones and without TLS, with ten generators and this method.

| Load | OneLog, p50 / p99 | The floor |
|---|---|---|
| 250,000 writes/s from ten clients, three runs | 12 / 32-48 | 6.8-7.1 / 16-24 |
| The same rate of `services`, two runs | 23-34 / 75-133 | |
| The same rate from 2,000 clients, two runs | 45 / 404, and 1,064 / 6,111 with 8,000 errors | 15 / 37 |

One run saturated at 1.6 million writes/s while the leaders spread, and at 2.25 million afterwards.

### Data beyond memory

Five such machines with TLS held 222 million keys, which is 14 to 16 GB per node and over three times its memory. One run of `payments` at 27,800 writes/s
lasted 90 minutes, with restarts, a rebuild and differing engine settings. Its p50 was 14 ms and its p99 63 ms. It had 16 refusals in
minutes 10 to 80, and 57,000 around the rebuild, when one machine was also short of CPU. A node with the present settings wrote
523 bytes per write, and whole expiry cycles should raise that to about 570.

### A leader fails

The measure is the longest write of each fault, in ms from its scheduled send time. No client saw an error.

| Fault | Target | 5 machines | 45 machines, 250,000 writes/s |
|---|---|---|---|
| None: a typical second | | 22 | 50 to 75 |
| A pause, on 45 machines of a whole zone | 400 | 380 to 408 | 388 to 705, with a median of 440 |
| A kill | 100 | 94 to 168 | 159 and 219 |
| A graceful stop | 20 | 35 to 59 | 83 and 127 |
| The node returns and catches up | | 41 to 133 | 77 to 455 |

All three targets are **missed**. A silent fault is detected after 330 ms. After a kill, Linux needs 55 to 100 ms to close the process's sockets.

These ran on one host, with `--faults N --duration 1s --baseline 2s --warmup 1s --keys 100000`:

| Scenario | Faults | Median | Worst |
|---|---|---|---|
| `partition` | 20 | 377 | 445 |
| `partition --zone --nodes 10 --shards 334` | 20 | 375 | 385 |
| `inbound-partition` | 5 | 396 | 955 |
| `hung-disk --duration 3s` | 1 | | 72 |
| `failed-sync` | 1 | | 40 |

### Restart and rebuild

| Fault | Method | Result |
|---|---|---|
| A restart with a cold page cache | `restart`, with 767 MB to replay, which exceeds the default budget | Ready after 3.3 s |
| A wiped disk with 5.2 to 5.6 GB | Three runs on five machines with 8 vCPUs and TLS | Ready after 33 to 43 s. The p99 of the median second was 12 to 13 ms, and 8 to 12 ms afterwards |

The transfers ran at 147 to 182 MB/s, which **misses** the target of 400, but is what plain TCP carried there. They yield the cores to requests, so they are
slower on a saturated machine.

### Overload

`bench/overload.sh` gives each of five nodes one core, measures their capacity in a closed loop, and then offers three times that.
The targets are a goodput above 90%, a p99 of 100 ms for accepted writes, and under 0.1% unknown outcomes. **Only HTTP callers that do not retry meet all three.** These are single runs with
`--warmup 3s --baseline 2s --duration 6s`, and 27 cores for the callers. No outcome was unknown. The latency of a caller that retries includes up to 50 ms of its own delays.

| Callers | Capacity, writes/s | Goodput | p50 and p99 of accepted writes, ms | Longest wait, with the onset, ms |
|---|---|---|---|---|
| 1 Go client | 145,000 | 129% | 24, 144 | 1,406 |
| 60 Go clients | 170,000 | 73% | 24, 87 | 666 |
| 2,000 Go clients | 115,000 | 55% | 33, 326 | 621 |
| 60 whose callers retry twice | 163,000 | 76% | 37, 83 | 431 |
| 2,000 whose callers retry twice | 107,000 | 54% | 38, 175 | 583 |
| HTTP, a pool of 3,000 that fails further requests at once | 26,500 | 120% | 36, 91 | 807 |
| The same, with callers that retry twice | 26,700 | 107% | 43, 635 | 1,569 |

A goodput above 100% means that the closed loop has understated the capacity.

### Other faults

| Fault | Method | Result |
|---|---|---|
| The leader of 2,000 clients is killed | `kill --clients 2000 --tls --rate 10000`, once, on six busy cores | The longest write took 139 ms, and 1.2 s while all clients connected to the restarted node |
| The leader of 2,000 clients is paused | `pause --clients 2000 --tls --keys 100000 --duration 2s --faults 3`, on 32 vCPUs | The longest writes took 910, 412 and 494 ms. The first is a **miss** of 500 ms, and had 4,200 new connections |
| The two busiest nodes of 9,800 TLS clients are killed | `bench/reconnect.sh`, once, on 32 vCPUs | No error, and the longest write took 560 ms. Without the fault, the p99 of its four processes was 8.8 to 16.8 ms, a **miss** of 10 ms |
| An import beside payments | `import`, once, on a busy host | The payments' p99 rose 2.3 times, a **miss**, at 14,000 imported records/s |
| The leader stalls for up to 300 ms under load | `stall`, 20 times | No election and no error |
| A slow disk, or a fifth of the CPU time | Separate machines | The leaderships move within 4 s. The loss of half of the CPU time in slices of 15 ms is **not detected**, and triples the p99 |
| 168 shards have no majority | `no-quorum --keys 100000 --baseline 5s --duration 5s` | The other shards' p99 was 8.0 ms before and 8.3 ms during |
| One key takes 219,000 writes/s | Five machines | The other shards' p99 rose 1.6 times, and up to 8 times in the 4 s until that shard had a node to itself |
| A shard cannot flush for 10 minutes | `held-flush --warmup 60s --baseline 60s`, on 32 vCPUs | The log stayed within both budgets, and the other shards' p99 at 4.0 ms |
| All disks fill with tokens whose TTL is 30 s | ext4 file systems of 160 MiB, `--log-segment-size 2MiB` | Writes resumed 33 s after the fill, with no operator |
| A clock jumps a day ahead, and a day behind | `clock-jump --keys 100000 --duration 5s` | No error, and none of 2,953 sampled tokens expired early |

# Scale and zone loss on separate machines

## Problem

All earlier figures came from one host. The targets for 45 nodes and 1,500 shards are 1,000,000 writes/s at a p99 of 10 ms, 80% of linear scaling from 5 nodes, and at 250,000 writes/s a zone loss with a p99 of 20 ms and a gap of at most 1 s.

**The rate and the gap were reached. The latency and scaling targets were missed.** No run gave a wrong answer.

## Conditions

The method is in `bench/README.md`. Servers were virtual machines with 4 AMD EPYC vCPUs and 16 GiB, in five zones, with TLS and default settings. Generators had 8 vCPUs. Keys and shards grow with the fleet: 10 million and 1,500 at 45 nodes.

- Traffic goes through tunnels that use the machines' cores: 0.25 to 0.55 of a core per server.
- The round trip could not be lowered to 1 ms. Idle, it was 1.3 to 4.6 ms at p50 and 2.2 to 9.1 ms at p99, depending on the pair. A write needs two.
- The hosts are shared. The median server lost 0.1 to 0.3 vCPU to steal, and the worst of 45 lost 0.6 to 2.5. The worst changed every few minutes. Two were replaced before `da26a83`, which did not help.
- A sync took 0.3 to 1 ms on the median server.
- Runs last 12 to 16 s, so they include no expiry and little compaction. Each row is one run. `data-size.md` has a long one.
- Each generator has its own accounts and its own Zipf distribution, so six generators divide the hottest key's load by about six. Percentiles are the worst generator's.

## Saturation and scaling

Writes/s in a closed loop, with 1, 2 and 6 generators, and 8,192, 24,576 and 73,728 requests in flight. Sets of 5 and 15 ran at the same time on different machines.

| Commit | Workers | 5 nodes | 15 nodes | 45 nodes | Of linear, at 15 | At 45 |
|---|---|---|---|---|---|---|
| `7cc765a` | 1 | | | 696,000 | | |
| `7cc765a` | 2 | | | 1,192,000 | | |
| `da26a83` | 1 | 175,000 | 517,000 | 678,000 | 98% | 43% |
| `da26a83` | 2 | 202,000 | 527,000 | 979,000 | 87% | 54% |
| `769d63d` | 2 | 214,000 and 108,000 | 585,000 and 504,000 | 1,327,000 | 91% and 78% | 69% |

The last row's shares are of the better 5-node run. With other in-flight limits, one worker gave 179,000 and 190,000 on 5 nodes (`26f49c9`) and 998,000 on 45 (`3a17047`), and two workers gave 173,000 on 5 nodes (`26f49c9`, with 1.1 vCPUs stolen from one).

## Latency

Write p50 / p99 in ms, open loop. The first column is the rate for 45 nodes; 15 get a third and 5 a ninth.

| Writes/s | Commit | Workers | 5 nodes | 15 nodes | 45 nodes |
|---|---|---|---|---|---|
| 9,000 | `da26a83` | 1 | 7 / 21 | 6 / 15 | |
| 9,000 | `da26a83` | 2 | 5 / 11.5 | 6 / 24 | 7 / 31 |
| 250,000 | `3a17047` | 1 | | | 19 / 44 |
| 250,000 | `7cc765a` | 1 | | | 23 / 79 |
| 250,000 | `7cc765a` | 2 | | | 34 / 90 |
| 250,000 | `da26a83` | 1 | 12 / 44 | 11 / 28 | 20 / 78 |
| 250,000 | `da26a83` | 2 | 9 / 21 | 10 / 37 | 18 / 61 |
| 250,000 | `769d63d` | 2 | | | 23 / 59 |
| 1,000,000 | `7cc765a` | 1 | | | 44 / 457, 0.9% errors |
| 1,000,000 | `7cc765a` | 2 | | | 37 / 137 |
| 1,000,000 | `da26a83` | 1 | 21 / 148 | 23 / 99 | 38 / 1,040, 3.6% errors |
| 1,000,000 | `da26a83` | 2 | 18 / 69 | 19 / 101 | 37 / 918, 0.7% errors |
| 1,000,000 | `769d63d` | 2 | | | 37 / 176, 0.08% errors |

The errors that I examined were refusals for overload. The generators' send delay had a p99 under 10 ms, except for 12 and 26 ms on one generator in two runs of `7cc765a`.

**No rate holds a p99 of 10 ms here.** At almost no load, two round trips and steal already exceed it. These runs cannot tell whether a 1 ms network and dedicated cores would reach it. At 1,000,000 writes/s the p50 is 3 to 6 times the idle one, so most of that latency is queueing.

## What limits it

1. **The slowest machine.** A node with 2.3 vCPUs stolen and 10 ms syncs halved its 5-node set (108,000 against 214,000), and still led its 33 shards afterwards. A closed loop collects its requests on such a node. At 45-node saturation the median server used 1.8 cores and its tunnel 0.36, with 2.7 of 4 busy in all. Moving leadership off slow nodes is the next thing to try.
2. **The worker.** With one worker at 111,000 writes/s on 5 nodes (`26f49c9`), it took 0.8 of the server's 1.6 cores. Table reads were 14% of the profile, system calls 12% and allocation 9%. At 27,800 writes/s a trace showed it running 76% of the time, for up to 13 ms at once, while goroutines that it woke waited 1.2 to 1.8 ms at p99. Two workers were faster at saturation in four of five pairs, so they became the default for 4 cores.
3. **Fixed cost per message.** At 1,000 writes/s a server already uses 0.6 cores, half of it in the kernel.

Syncs were not the limit. Of 7.3 ms inside a typical leader at 27,800 writes/s (`2f63190`), the queue took 0.6 and the commit 6.3, with a mean sync of 0.5. The hot shard was not the limit either, but was tested undivided only at 250,000 writes/s, below.

## Copysets against random placement

45 nodes. A node has 4 peers with copysets and up to 36 with `--random-placement`.

| Commit | Placement | Saturation | p50 / p99 at 250,000 | Packets/s per server | Tunnel cores |
|---|---|---|---|---|---|
| `769d63d` | Copysets | 1,327,000 | 23 / 59 | 9,100 | 0.44 |
| `769d63d` | Random | 905,000 | 39 / 135 | 18,300 | 0.54 |
| `3a17047` | Copysets | 998,000, with twice the requests in flight | 19 / 44 | 8,100 | 0.43 |
| `3a17047` | Random | 876,000 | 33 / 175 | 17,500 | 0.50 |

Both runs of `769d63d` had a machine with about 2 vCPUs stolen. Copysets stay the default.

## Zone loss during a rebuild

One generator sends 250,000 writes/s over 10 million accounts. A node with 1.2 to 1.6 GB is wiped. During its rebuild, which takes about 15 s, the nine nodes of another zone are partitioned silently until the run ends. Latencies are in ms. "Before" and "after" are the median (and the worst) of the p99s of single seconds.

| Commit | Measured | Longest gap | p99 before | p99 after | p99 of the run | p99.9 | Over 2 s | Errors |
|---|---|---|---|---|---|---|---|---|
| `3a17047` | 50 s | **1,398** | 38 (111) | 41 (56) | 46 | 342 | 0 | 0 |
| `7f7a5e3` | 35 s | 716 | 39 (64) | 37 (68) | 48 | 418 | 0 | 0 |
| `7f7a5e3` | 35 s | 727 | 45 (61) | 38 (53) | 52 | 477 | 0 | 0 |
| `769d63d` | 35 s | 758 | 60 (106) | 44 (56) | 59 | 389 | 0 | 0 |

The p99 misses 20 ms before the faults too, and is about the same once leaders have moved. In the first run the slow shard was outside the rebuilt node's copyset, and its replicas detected the silence on time. I did not find the cause, and three later runs do not prove that it is gone.

## Wrong guesses

- The first comparison on 5 nodes suggested that a second worker gains nothing. Steal on one machine hid the gain. Record steal with every figure.
- `longest_write_gap` was over 1 s without any fault, because one of six generators writes a cold shard only a few times a second. Failover needs a single generator.

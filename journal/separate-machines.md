# Scale and zone loss on separate machines

## Problem

All earlier figures came from one host. The targets for 45 nodes and 1,500 shards are 1,000,000 writes/s at a p99 of 10 ms, 80% of linear scaling from 5 nodes, and at 250,000 writes/s a zone loss with a p99 of 20 ms and a gap of at most 1 s.

**The rate was reached. The latency and scaling targets were missed, and so was the gap after a silent partition.** No run gave a wrong answer. The current figures are in [the second series](#second-series).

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

The p99 misses 20 ms before the faults too, and is about the same once leaders have moved. In the first run the slow shard was outside the rebuilt node's copyset, and its replicas detected the silence on time. It came back in the second series.

## Second series

Repeated after the cheaper follower path, the larger client window and the leaner generator, on new machines of the same kind. Figures are of `5df1857` unless stated. What differs from above:

- One generator per five nodes, each with 1,111,111 accounts and 16,384 requests in flight. Nine generators divide the hottest key's load by about nine. A run measures 12 s (8 s at the lowest rate) after 4 s of warm-up.
- `--log-retention-budget 1GiB`, and 40 to 50 s of saturation first, so that every log had wrapped.
- The idle round trip of 54 pairs was 1.3 to 4.6 ms at p50 and 2.1 to 10.2 ms at p99.
- The same 45 machines later ran as three clusters of 5 and two of 15 at once. Those had only their warm-up's data, while the 45 nodes had about 1.5 GB each. That favors the small clusters.
- Saturation is a closed loop whose refused requests are retried. Its p99 on 45 nodes is 2 to 12 s, so it is no operating point.

### Saturation

Thousands of writes/s. Shares compare medians.

| Workload | Nodes | Runs | Median | Of linear |
|---|---|---|---|---|
| `payments` | 5 | 293, 291, 253; 292, 281, 259; 288, 296, 253 | 288 | |
| `payments` | 15 | 746, 676, 692; 692, 522, 653 | 684 | 79% |
| `payments` | 45 | 1,724, 1,594, 1,206 | 1,594 | **62%**, and 47% in the worst run |
| `uniform` | 5 | 209; 223; 222 | 222 | |
| `uniform` | 15 | 541; 524 | 532 | 80% |
| `uniform` | 45 | 1,550 | | 78% |

A first run on 45 nodes, right after a restart, gave 1,528 and served as the warm-up. The 1,206 came just after a zone had restarted. These runs are of `41d3d63`, on 45 nodes:

| Variant | Runs |
|---|---|
| `payments` | 1,634 in the warm-up, then 1,453, 1,396, 1,591 |
| `payments`, with the slowest machine stopped | 1,810 |
| `uniform` | 1,374, 1,429 |
| `uniform`, with the slowest machine stopped | 1,507 |
| `payments`, 65,536 in flight per generator | 1,895, with 2.8% of the requests over 2 s |
| `payments`, one generator and an undivided hottest key | 866, with 6.5 of the generator's 8 vCPUs busy |

### Latency

Write p50 / p99 in ms. The first column is the rate for 45 nodes, as above. The 5 and 15 nodes have one run per cluster.

| Writes/s | 5 nodes | 15 nodes | 45 nodes | 45 nodes, `41d3d63` | The same, slowest machine stopped |
|---|---|---|---|---|---|
| 9,000 | 4.7 / 12.2, 4.3 / 7.1, 4.0 / 7.0 | 5.0 / 29, 5.6 / 19 | 7.3 / 22 | 6.9 / 17 | |
| 250,000 | 8.1 / 32, 8.1 / 18, 7.6 / 19 | 10 / 26, 12 / 41 | 19 / 47, 21 / 49 | 16 / 84, 18 / 47 | 17 / 39 |
| 1,000,000 | 16 / 53, 21 / 65, 19 / 75 | 25 / 87, 24 / 100 | 35 / 135, 45 / 266 | 40 / 287, 41 / 149 | 35 / 107 |

At 1,000,000 writes/s on 45 nodes, 0.015% and 0.31% of the writes ended in an error (`41d3d63`: 0.14% and none). **No rate holds a p99 of 10 ms on 15 or 45 nodes.** Two of three 5-node clusters held it at 1,000 writes/s, and none at 27,800. Rates between those were not tried.

`--max-cycle-pause 1us` restores the holding of output during a sync. It was no better on 5 nodes: 217, 220, 267, 292, 238 and 290 thousand writes/s, and 11 / 43, 8.8 / 24 and 7.4 / 18 ms at 27,800. On 15 nodes it gave 528, 516, 763 and 770 thousand, and 9.8 / 61 and 11 / 28 ms at 83,000. These runs followed a restart and a warm-up (188, 215, 209; 360, 581), and did not alternate with the default.

### What limits 45 nodes

1. **The slowest machine.** In the three saturation runs a write spent a mean of 29 to 36 ms in the median leader and 126 to 157 ms in the slowest, which had no more than the median load. That machine lost 0.4 to 0.7 vCPU to steal, and its syncs took 5 to 9 ms against 1.1 to 1.2. Requests in flight collect there. Stopping the slowest machine gave 25% more than the median run, although its copyset then had four nodes. That is one run.
2. **The hottest copyset.** With `payments` it takes 1.18 to 1.23 times the mean load, and with `uniform` 1.01. Five nodes are one copyset and have no such imbalance. That accounts for most of the difference between 62% and 78%. With an undivided key the factor is 1.9, so nine generators understate it. Placement ignores traffic.
3. **Not the hottest shard itself.** The hottest served 20,000 requests/s (`41d3d63`). The two busiest leaders took up to 1.8 times the median's writes, in a mean of 19 to 40 ms. With the undivided key, the busiest leader took 61,000 writes/s in 73 ms against a median of 9, but it was also the slowest machine, so that run cannot separate the two.
4. **The tunnels are a cost at every size:** 0.35 to 0.4 cores at saturation and 0.5 at 250,000 writes/s, beside the server's 2.0 and 1.4. They do not explain the scaling. At 250,000 writes/s the median leader takes a mean of 8 ms on 45 nodes and 4.5 ms on 5, at the same load and with 4 peers in both. A server in the large cluster has nine client connections instead of one; I did not test that as the cause.

### Zone loss during a rebuild

One generator, 250,000 writes/s, 35 s measured. The wiped node received 1.1 to 1.6 GB in 8 to 20 s, and the zone failed during that. Columns are as above. "After" starts 2 s after the fault.

| Commit | Fault | Longest gap | p99 before | p99 after | p99 of the run | p99.9 | Over 2 s | Errors |
|---|---|---|---|---|---|---|---|---|
| `41d3d63` | SIGKILL | 301 | 43 (94) | 35 (48) | 39 | 89 | 0 | 0 |
| `41d3d63` | SIGSTOP | 708 | 35 (57) | 34 (50) | 42 | 420 | 0 | 0 |
| `5df1857` | SIGKILL | 251 | 34 (38) | 35 (73) | 37 | 77 | 0 | 0 |
| `5df1857` | Silent partition | **1,381** | 35 (60) | 28 (39) | 33 | 352 | 0 | 0 |
| `5df1857` | Silent partition | **1,158** | 34 (67) | 43 (72) | 60 | 494 | 0 | 35 |

The 35 errors were refusals for overload, around the wipe and before the partition.

Both slow shards were outside the rebuilt copyset. Their peers noticed the silence on time, and their copysets had one election per lost leader. That points at the client: the [earlier fix](client-failover.md#one-slow-probe) tolerates one probe that a candidate holds, but two in a row still delay the next probe by four times their latency, up to 1 s. A test with two held probes misses the 1 s limit.

The fix that I tried caps that delay at 125 ms while the shard has no usable leader, unless pings are late too. Four clients with it and four without shared 250,000 writes/s, while a zone was paused for 2.5 s every 8 s, without a rebuild. The table has the slowest write of each pause, in ms.

| Clients | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | Over 1 s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `5df1857` | 1,158 | 701 | 650 | 647 | 1,198 | 675 | 1,301 | 623 | 1,442 | 1,437 | 1,334 | 1,622 | 7 |
| With the cap | 897 | 609 | 653 | 628 | 805 | 711 | 1,074 | 619 | 866 | 922 | 1,269 | 860 | 2 |

The cause of the remaining two is unknown. Both paused the metadata leader. The cap was not measured with 2,000 clients, nor with a partition.

## Wrong guesses

- Three good partition runs in the first series suggested that the gap was fixed. Repeated faults in one run, seen by clients of both versions, find such a tail much sooner.
- A restart script did not wait for the killed process to exit, so 13 servers found their data directory locked and exited. The warm-up of `5df1857` failed for that reason.
- The first comparison on 5 nodes suggested that a second worker gains nothing. Steal on one machine hid the gain. Record steal with every figure.
- `longest_write_gap` was over 1 s without any fault, because one of six generators writes a cold shard only a few times a second. Failover needs a single generator.

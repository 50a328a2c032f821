---
kind: measurement
area: performance
status: current
---
# Scale and zone loss on separate machines

## Problem

All earlier figures came from one host. The targets for 45 nodes and 1,500 shards are 1,000,000 writes/s at a p99 of 10 ms, 80% of linear scaling from 5 nodes, and at 250,000 writes/s a zone loss with a p99 of 20 ms and a gap of at most 1 s.

**The rate was reached. The latency and scaling targets were missed, and so was the gap after a silent partition.** No run gave a wrong answer. The figures of release 1.0.0 are in [the second series](#second-series), and those of the new write path in [the third](#third-series) and [the fourth](#fourth-series).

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

## Third series

The new write path (`c180fe5`) beside the floor and release 1.0.0 (`9f1453e`). **At 250,000 writes/s its p50 is 1.9 to 2.6 times the floor's, and its p99 2.3 to 2.8 times. The target of 1.3 is missed**, and so are both failover targets. A node with added delay loses its leaderships within 3 s. No run gave a wrong answer or lost a write.

### Method

- 45 new machines of the same kind in five zones, 1,500 shards, no TLS, `--log-retention-budget 1GiB`. The median server lost 0.07 to 0.17 vCPU to steal, and the worst 0.6 to 1.8.
- Three generators of 8 vCPUs, each with 3,333,333 accounts, a third of the rate and `--send-interval 1ms`. Percentiles are the worst generator's. Generators lost up to 1.7 vCPUs to steal, and the best one's p50 was up to 6 ms lower.
- Each release used its own generator and client. The floor had one leader per group, on OneLog's copysets and their first preferred leaders.
- Both clusters first ran 45 s at saturation, until the log had wrapped, and then 30 s at 250,000 writes/s. These warm-ups gave 1,440,000 writes/s and 13 / 47 / 101 ms, and 1,771,000 and 18 / 37 / 54 ms for the release. Two writes of the first ended in an error.
- Only one system ran at a time, so runs 1 to 3 each follow a restart. A run reads all accounts, warms up for 15 s (the floor for 2 s) and measures 30 s.

### Latency at 250,000 writes/s

Write p50 / p99 / p99.9 in ms, without errors. Spread shards are `spread_shards` before and after the measured time.

| Run | `c180fe5` | Spread shards | Floor, window 4 | Floor, window 2 | Release | Over the floor with window 4 | Over the release |
|---|---|---|---|---|---|---|---|
| 1 | 14.7 / 60 / 164 | 833, 834 | 7.9 / 169 / 286 | 6.9 / 50 / 230 | 23.4 / 48 / 85 | 1.9 / 0.4 / 0.6 | 0.63 / 1.26 / 1.94 |
| 2 | 17.9 / 38 / 72 | 1,334, 1,167 | 7.8 / 16.6 / 42 | 9.4 / 98 / 213 | 22.4 / 46 / 70 | 2.3 / 2.3 / 1.7 | 0.80 / 0.82 / 1.03 |
| 3 | 20.4 / 44 / 69 | 1,500, 1,500 | 7.8 / 16.0 / 23 | 8.8 / 96 / 203 | 21.0 / 46 / 70 | 2.6 / 2.8 / 3.0 | 0.97 / 0.97 / 0.99 |
| 4 | 20.0 / 39 / 55 | 1,500, 1,500 | 7.8 / 15.3 / 20 | | | 2.6 / 2.5 / 2.7 | |
| 5 | 12.2 / 34 / 67 | 0, 0 | 6.4 / 13.4 / 26 | | | 1.9 / 2.5 / 2.6 | |

Runs 4 and 5 came after the faults, without a further restart. Their floor ran for 20 and 15 s beside the idle cluster.

Four floor runs had stalls of 200 to 400 ms, whose cause is unknown. Three of them directly followed a stop of `c180fe5`, so the table cannot rank the two windows. The tail ratios of run 1 are no gain, and the summary above leaves them out.

**Cold reads spread the leaders, and a steady load keeps them spread.** After a restart, reading the 10 million accounts took 19 to 27 s, against 4 to 6 s for the release. That saturated the leaders, and the controller recorded capacities as low as 9,900 requests/s, where a copyset normally gets 35,000. The load then never counts as fitting one node. All 1,500 shards stayed spread throughout the fault run and run 4, and were concentrated within seconds once the load stopped. Spread, the median server uses 1.0 core (the release 1.2) and the latency is close to the release's. Concentrated, it uses 0.4. Run 5 shows that concentration alone does not reach the target.

### Saturation

Runs of 10 s with 65,536 requests in flight per generator and `--token-ttl 10s`: 1,642,000, 1,912,000 and 1,838,000 writes/s, without errors. All 1,500 shards were spread, in the first run only by its end. The p99 was 3.1, 1.1 and 3.6 s. The generators had 6.6 of 8 vCPUs busy and the median server 2.5 of 4, so these are lower bounds.

### Many clients

No run held 250,000 writes/s, and the floor did not either. The generators had over 7 of 8 vCPUs busy in OneLog's runs. The probable limit is the tunnels' cost per packet, so these runs do not measure the servers. The release was not run.

| Load | Result |
|---|---|
| `payments`, 2,001 clients | Collapsed in the warm-up, with 7.8 million errors and 41,000 writes/s afterwards. The report's measured phase has no latency and no error, so only `warmup_error_count` and the rate show the failure |
| Floor, 2,001 connections per leader | Failed: 241,000 writes had no reply 5 s after the end |
| `services`, 300 clients, two runs of 15 s | 212,000 writes/s in both. Write p50 1.1 and 2.3 s, p99 8.8 and 7.1 s, with 279,000 and 157,000 errors. The send delay's p99 was 5.9 and 2.1 s |
| Floor, 300 connections per leader | Failed on two generators, with 7,400 writes without a reply. The third had a p50 of 74 ms and a p99 of 2.9 s |

During such runs, `status` on a generator's machine reported up to 1,500 leaderless shards. The servers logged no silent peer, and the election count was still 1,501 after the run with 2,001 clients.

### Faults at 250,000 writes/s

One run of 250 s, with all shards spread, so each node led about 33. A partition or a kill lasted 5 s. Each kind of figure is the worst generator's.

| Fault | Result | Target |
|---|---|---|
| 40 ms of delay on one leading node, for 25 s | The median of the p99s of single seconds was 43 ms before and 40 ms after, with two seconds at 99 ms. The node logged that it was slow after 1.8 s, and led nothing at the next poll, after 2.8 s | 3 s and 1.2 times: met |
| Silent partition of each zone in turn | Longest write 497, 694, 509, 523 and 506 ms, and up to 290 ms when it ended. No error | 400 ms: **missed** |
| SIGKILL of a zone, twice | Longest write 265 and 257 ms, and up to 290 ms while the zone returned. No error | 100 ms: **missed** |
| Power loss on all 45 nodes, restarted after 1 s | Longest write 6.9 s, with 12,099 refusals for overload and no unknown outcome. The p99 was normal after about 20 s | No loss: met |

`status` gave the delayed node's reason as "its round trip time was 42.2ms, and the median of its peers 2.7ms". The node led again about 12 s after the delay ended. Single seconds without a fault had writes of up to 184 ms, so these machines cannot confirm a limit of 100 ms. The final check read 4.6 million balances and 3.1 million holds, and passed.

After the power loss, up to 11 nodes at once counted as slow, and some still did after 27 s. Cold caches are the probable cause: 92 of the 99 slow-node warnings in this series were for the table read time.

## Fourth series

`59291fc`, with ten generators. No run gave a wrong answer or lost a write. **Saturation is 0.9 to 1.15 million writes/s, against 1.9 million for release 1.0.0 on the same machines.** With ten clients the p50 is 1.6 to 1.7 times the floor's, which misses the target of 1.3. One of two runs with 2,000 clients collapsed. Both failover targets are still missed.

### Method

- 45 new machines of the same kind in five zones, 1,500 shards, no TLS, `--log-retention-budget 1GiB`. The median server lost 0.04 to 0.13 vCPU to steal, and the worst 0.4 to 1.2.
- Ten generators of 8 vCPUs, each with 1,000,000 accounts, a tenth of the rate and `--send-interval 1ms`. They divide the hottest key's load by about ten. The worst lost 0.6 to 2.1 vCPUs to steal.
- Latencies are in ms: the median generator's, with the worst generator's in parentheses. Spread shards are the range of `spread_shards` in the measured time, polled every 3 s.
- A run reads its accounts, warms up for 10 s and measures 20 s (25 s with ten clients, 12 s at saturation). The floor warms up for 2 s and measures 20 s with window 4, beside the idle cluster, on OneLog's copysets and leaders.
- The order was: a warm-up at saturation until every log had wrapped, the runs with ten clients, run 1 of the other loads, both fault runs, run 2 of the other loads, the floor with 2,000 connections, and the release. **Each run 2 of the many clients and of saturation therefore began within 4 minutes of a power loss, with colder caches.**

### Ten clients at 250,000 writes/s

No run had an error or a spread shard in its measured time. Ratios compare the median generators.

| Run | p50 | p99 | p99.9 | Floor p50 | Floor p99 | Floor p99.9 | Over the floor, p50 / p99 |
|---|---|---|---|---|---|---|---|
| 1 | 11.7 (12.9) | 34 (54) | 71 (108) | 6.9 (9.4) | 16.3 (81) | 23 (134) | 1.7 / 2.1 |
| 2 | 11.7 (13.7) | 48 (73) | 115 (261) | 7.1 (8.4) | 16.0 (68) | 21 (126) | 1.6 / 3.0 |
| 3 | 11.5 (12.1) | 32 (37) | 66 (110) | 6.8 (8.5) | 23.8 (47) | 36 (87) | 1.7 / 1.3 |

In each floor run a single generator had two to five times the others' p99, so the worst generators' tails cannot be compared. A leader's machine had 2.0 to 2.7 vCPUs busy, tunnel included, and the floor's 1.4 to 1.8.

### Many clients at 250,000 writes/s

| Load | Run | Writes/s | p50 | p99 | Errors | Spread shards |
|---|---|---|---|---|---|---|
| `payments`, 2,000 clients | 1 | 250,000 | 45 (68) | 404 (2,212) | 0 | 0 |
| `payments`, 2,000 clients | 2 | 268,000, with the warm-up's backlog | **1,064 (4,227)** | **6,111 (15,335)** | 7,838 `overloaded/client_backlog`, 119 `timeout/connection_failed`, 28 `timeout`, and 418 in the warm-up | 0 to 333 |
| Floor, 2,000 connections per leader | | 250,000 | 15.4 (18.9) | 37 (41) | 0 | |
| `services`, 300 clients | 1 | 250,000 | 34 (36) | 133 (136) | 0 | 0 to 166 |
| `services`, 300 clients | 2 | 250,000 | 23 (42) | 75 (101) | 0 | 333 to 667 |

The floor serves 2,000 connections per leader here, so the network alone does not explain OneLog's latency. In run 1 the leaders' machines had 2.7 to 3.1 vCPUs busy, and no generator more than 4.4 of 8.

In run 2 the clients sent 4.2 million probes (186,000 in run 1) and opened 19,000 connections in 20 s. The five generators with over 500,000 probes each had a p50 of 2 to 4 s, and the other five 28 to 155 ms. The busiest had 7.3 vCPUs busy, and the send delay's p99 reached 963 ms. Probes that overload their own machine are the probable cause, which was not tested.

### Saturation

16,384 requests in flight per generator, and `--token-ttl 10s`. Generators started at different times in two runs, which inflates the sum of their rates. For those, the rate is the mean of the seconds in which all ten ran.

| Run | Writes/s | Sum of the generators' rates | p50 | p99 | Longest write | Errors | Spread shards |
|---|---|---|---|---|---|---|---|
| Warm-up of 35 s, new cluster | 876,000 | 1,090,000 | 25 (28) | 1,147 (6,685) | 30 s | 3,691 `overloaded/client_backlog`, 102 timeouts | 499 to 1,334 |
| 1 | 921,000 | 921,000 | 20 (21) | 3,039 (19,268) | 23 s | 0 | 667 to 1,167 |
| 2 | 1,149,000 | 1,343,000 | 23 (26) | 688 (6,128) | 12 s | 0 | 834 to 1,167 |
| Release, new cluster, 25 s of warm-up | 1,909,000 | 1,909,000 | 50 (54) | 277 (2,228) | 4.9 s | 0 | |

The generators were not the limit: none had more than 4.4 vCPUs busy. The median server had 2.4, and the release's 2.9. Runs 1 and 2 retried 10.6 and 8.2 million refusals, and single generators got 16,000 to 149,000 and 29,000 to 260,000 writes/s.

**The leaders never spread fully, and copysets were concentrated again under the load.** The controller rearranged them 15 times in the 38 s of the warm-up. The probable cause is that a closed loop collects its requests on one copyset, so that the others look idle. The third series reached 1.6 to 1.9 million with all shards spread, three generators and a similar number of requests in flight. The release ran once, last, with its own generator.

### Faults at 250,000 writes/s

Two runs of 145 and 120 s with ten clients. The second also ran `onelog chaos --endpoints`. The table has the longest write of any generator. Some seconds without a fault had writes of 200 to 1,000 ms.

| Fault | Run 1 | Run 2 | Target |
|---|---|---|---|
| A zone paused for 5 s, in run 1 the metadata leader's | 559 ms, and 530 ms when it resumed | 632 ms, and 865 ms when it resumed | 400 ms: **missed** |
| SIGKILL of a node that led 166 shards, restarted after 8 and 6 s | 339 ms, and **1,359 ms** when it returned | 320 ms, and 524 ms when it returned | 100 ms: **missed** |
| A node with about 1 GiB wiped, in run 1 a leader | 275 ms, rebuilt within 7 s | 179 ms, rebuilt within 12 s | |
| Power loss on all 45 nodes, restarted after 2 s without their markers | 12.4 s, 330,000 refusals for overload | 10.5 s, 133,000 refusals for overload | No loss: met |

Only the power losses caused errors in `bench`, and none of those had an unknown outcome. The p99 was normal about 33 and 20 s after them. The final checks read 3.5 and 3.0 million balances and 2.4 and 2.1 million holds, and passed. After each run, `onelog verify` found all 1,501 shards consistent. The history has 112,586 operations, with 73,815 acknowledged writes and 38 unknown ones, and no violation.

| [Promise](../docs/concepts/guarantees.md) | Evidence from these runs |
|---|---|
| 1. An acknowledged write is durable | Held: the final checks, and 735,461 checks of `replicas_see_acknowledged` |
| 2. Operations are linearizable and take effect exactly once | Held: 104,987 operations checked for linearizability, and 15,454 retries returned their first result |
| 3. A restarted replica serves no read before it has caught up | Not checked directly, because that needs the local form of `onelog chaos`. No read was wrong |
| 4. A shard without a majority refuses requests | Not checked directly, for the same reason. No answer around the power losses was wrong |
| 5. A replica rejoins within 30 seconds | Held: `status` showed no shard short of replicas within 8 s of each restart |
| 6. An empty or old disk is rebuilt before it votes or answers | Both empty disks were rebuilt and verified. Votes were not observed, and no disk was rolled back |
| 7. Appends are batched without added latency | Not tested |
| 8. A slow flush pins no other shard | Not tested |
| 9. A snapshot stalls no other shard | During the rebuilds, the median generator's p99 of single seconds was at most 77 ms after the failover, against about 40 ms without a fault |

## Wrong guesses

- Three good partition runs in the first series suggested that the gap was fixed. Repeated faults in one run, seen by clients of both versions, find such a tail much sooner.
- A restart script did not wait for the killed process to exit, so 13 servers found their data directory locked and exited. The warm-up of `5df1857` failed for that reason.
- The first comparison on 5 nodes suggested that a second worker gains nothing. Steal on one machine hid the gain. Record steal with every figure.
- `longest_write_gap` was over 1 s without any fault, because one of six generators writes a cold shard only a few times a second. Failover needs a single generator.
- A restart between alternating runs was meant to keep one system's background work out of the other's run. It also changed the leader arrangement under test. Record `spread_shards` with every figure.
- The third series blamed the tunnels for the failure with 2,001 clients. With ten generators the floor holds that load at a p99 of 37 ms, and OneLog does not.

## Saturation while the leaders spread

The fourth series' saturation was followed up on 45 further machines. Each build got a new cluster and one run, in the order of the table, with ten generators of 100,000 accounts and 16,384 requests in flight.
The rates are sums over the generators, in millions of writes per second, after 4 s of warm-up. The runs ended before their final verification.

| Build | From the first spread copyset to the last | First 20 s | Next 10 s |
|---|---|---|---|
| `b6c0200` | 20 s | 1.20 | 2.12 |
| **No copyset is concentrated while any node is saturated** | 9 s | 1.57 | 2.25 |
| That, and a stall never excuses a backlog | 5 s | 1.82 | 2.15 |
| `6e0386e` | 2 s | 1.96 | 2.28 |

So the capacity is unchanged, but the last concentrated copyset collects a closed loop's requests and halves the rate until it spreads. The rule in bold removes the way back to that state. These short runs had no
such reversal, so they do not show its gain: only the planner's model does. The third row suggests that excusing the backlog of a stall delays the spreading. It was kept, because it also keeps
leaders from spreading on a [stalling disk](table-writes.md).

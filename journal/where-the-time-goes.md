---
kind: measurement
area: performance
status: current
---
# Where the time goes at full size

## Question

On one host, `services` at 250,000 writes/s runs out of CPU, because 45 nodes and their clients share 32 cores and one disk. That host also cannot store 2 billion keys five times.
So it cannot say what limits the main job on the user's fleet: 45 machines, 2 billion keys, 2,000 clients. Is it CPU, the disk, the network or a wait, and which machines are last?
And does the fleet keep its promises there while a zone fails?

The smallest fleet that answers this is 45 machines of 4 vCPUs, and 10 of 8 for the clients: [three were too few](separate-machines.md#many-clients). One copyset rehearses the scripts first.

## Method

- 45 virtual machines with 4 vCPUs and 16 GiB in five zones, 1,500 shards, TLS, `--memory-budget 8GiB --log-retention-budget 2GiB`. Their hosts are shared, and their processors differ.
- Traffic passes through tunnels that use the machines' own vCPUs, with a round trip of at least 2 ms. So "kernel" below is larger than on a real network.
- Ten generators of 8 vCPUs. Each preloads 9,090,910 accounts with 21 records of 48 bytes: 2 billion keys, and 13.5 GB of tables per node. They divide the hottest key's load by ten.
- Every 5 s, each machine recorded `/proc/stat`, its disk and network counters and the node's metrics. The stages of a write come from `onelog_request_stage_duration_seconds`.
- A latency is the median generator's. Each figure is one run, and every finished run verified its answers.
- The *limit* of a latency is the [floor](../bench/README.md#the-floor) on the same machines, with 2,000 connections per leader and a window of 4. It has no TLS, no reads and 160-byte records.

## First table: `c8084187`

`services` ran for 210 s on the hottest million accounts of each generator, because reading all 90 million first would have taken ten minutes. The saturated loads ran for 25 s on 100,000 each, with 16,384 requests in flight per generator.

| | Preload | `services`, 250,000/s, 2,000 clients | `payments`, saturated | `transfer`, saturated |
|---|---|---|---|---|
| Result | 603 s, at the second attempt | 244,000/s, 1% errors | 1,000,000/s | 197,000/s |
| Limit | 70 s: 33 GB of log and tables per node, at the 470 MB/s that 98 MB/s in 21% of the disk's time imply | p50 7.5, p99 20 ms | 2,200,000/s, which [simpler code reached](separate-machines.md#saturation-while-the-leaders-spread) on such machines | Half of that, at two log entries or more each |
| Half, 90% and all generators finished | 588, 592, 603 s | | | |
| Typical request, slowest 1% | | 20, 100 ms | 18, 3,100 ms | 38, 14,000 ms |
| Mean write inside the median, the 90% and the last leader | 70 ms in the median one, 246 in the last | 12, 18, 26 ms | 13, 22, 54 ms | 17, 26, 47 ms |
| vCPUs of 4, up to the 90%: user code | 1.6 | 1.2 | 1.3 | 0.8 |
| Kernel: sending and receiving, mostly | 1.3 | 1.6 | 1.5 | 1.7 |
| Waiting for the disk | 0.03 | 0.04 | 0.03 | 0.03 |
| Stolen by the host | 0.2 | 0.3 | 0.1 | 0.1 |
| Idle | 0.8 | 0.9 | 1.0 | 1.2 |
| A write waits for: its worker, tables, the quorum | 23, 0, 45 ms | 1.4, 1.0, 9.4 ms | 1.5, 0.6, 10.0 ms | 8.1 with other shards' steps, 0, 9.2 ms |
| Of that, one sync | 1.1 ms | 0.9 ms | 0.9 ms | 0.7 ms |
| The last 10%: stolen vCPUs, quorum | 0.7, 73 ms | 0.8, 15 ms | 0.8, 21 ms | 0.8, 20 ms |

The preload's column has medians instead of means up to the 90%.

**The machines mostly send and wait.** The disk is no limit. A read's confirmation needs no sync, and took 8.9 ms beside the commit's 9.4, so the quorum's time is the network and the wake-ups on both sides.
All 1,500 shards were spread, so each client had 45 connections, a batch had 1.04 requests, and a node handled 31,000 packets/s. A leader of the floor used 1.8 vCPUs for a whole copyset, and its followers 0.5.

**The last machines are slower machines,** not ones with more work: they had lost three to six times as much CPU to their hosts. In a closed loop all requests collect there, and wait in the clients for credits.

What the run found beyond that:

| Case | Result |
|---|---|
| The first preload | **It failed after 125 s.** A node lost 1 to 2 vCPUs for a while, and its credits fell to their minimum. It then served 10 to 100 requests/s instead of 5,000 for 70 s, with idle cores, until the callers timed out |
| Reading 90 million cold accounts | 150,000/s for the fleet. One node led 128 shards with saturated readers, at 170 µs of CPU per read, and refused 500,000 requests/s. Moving half of its leaders took over a minute |
| `services` below the capacity | The errors of eight generators were refusals by credits, whose target of 19 ms was below this network's latency. The others had timeouts too: 229,000 on one that lost 2 vCPUs |
| A zone cut off for 15 s | The longest write took 650 ms on the median generator, and 2.5 s on the worst |
| The zone's return | Worse than its loss. The p99 was 1.4 to 2 s for 4 s while leaders moved back, and a few dozen flows per generator timed out. See [below](#what-stands-in-the-way) |
| All 45 processes killed, and started 2 s later | Nothing was lost. The p50 was normal 14 s after the restart. The data was on disks that keep unsynced writes, so this is no power loss. One generator stayed overloaded to the end |

## Second table: `876f3973`

The question: did the changes that followed the first table remove these failures? They were tested only in models and on one host. This run also adds the steps that the first lacked: 20 minutes, a real power loss, and a backup with its restore.

These are other machines, and their hosts were busier: the floor had a p50 of 8.4 and a p99 of 26 ms. One generator could not even run the floor (p99 493 ms), and another lost 152 of its replies.
`services` used all 90.9 million accounts this time, of which a third had only a balance. Another 30 million accounts with records made up the 2 billion keys.

| | `services`, 250,000/s, 2,000 clients, 20 minutes | `payments`, saturated | `transfer`, saturated |
|---|---|---|---|
| Result | 237,000/s, with 8.4 million errors | 1,280,000/s | 161,000/s |
| Limit, as above | p50 8.4, p99 26 ms | 2,200,000/s | 1,100,000/s |
| Typical request, slowest 1% | 17, 209 ms. The five best generators had 15 to 17 and 137 to 138 | 23, 2,300 ms | 47, 19,000 ms |
| Mean write inside the median, the 90% and the last leader | 8, 16, 25 ms | 16, 44, 77 ms | 13, 26, 67 ms |
| vCPUs of 4, up to the 90%: user code | 0.9 | 1.3 | 0.7 |
| Kernel | 1.5 | 1.4 | 1.5 |
| Waiting for the disk | 0.03 | 0.03 | 0.03 |
| Stolen by the host | 0.3 | 0.3 | 0.3 |
| Idle | 1.2 | 0.9 | 1.4 |
| A write waits for: its worker, tables, the quorum | 1.3, 0.1, 7.3 ms | 3.1, 0.4, 13.8 ms | 7.2, 0, 6.6 ms |
| Of that, one sync | 0.6 ms | 1.2 ms | 0.6 ms |
| The last 10%: stolen vCPUs, quorum | 0.6, 14 ms | 1.7, 41 ms | 1.5, 27 ms |

**The typical write is at twice the limit, and the slowest 1% at five to eight times.** A node's process used 1.3 vCPUs instead of 1.7, and table reads fell from 1.0 to 0.1 ms per write. Compaction had fallen from 23 to 6 MB/s too, and
the balances had just been rewritten, so these two runs do not separate the [filters](cold-leaders.md) and the [event loops](runnable-loops.md) from that.
Five generators had about 145,000 refusals each and no timeout. The other five had all 5.3 million unknown outcomes, and the two worst of them 95% of the timeouts.

| Case | Result |
|---|---|
| The preload | **It failed again,** on all ten generators, at 33 to 83%. One throttled node with busy cores served 70 to 700 requests/s for 30 s. Later the fleet fell from 210,000 to 50,000 transactions/s, while followers left the 2 GiB of log and needed snapshots, and single requests were refused for two minutes. The controller also began to swap 30 shards then. With a timeout of 15 minutes, the last 660 million keys took 255 s on the first generator, 279 s on the median one and 289 s on the last |
| Trials of one leader | The controller concentrated copysets three times under the load, and had spread them again 8 to 57 s later. The first trial took seven copysets at once, and cost a seventh of that minute's writes. A machine with 4 vCPUs cannot lead a copyset for 2,000 TLS clients here |
| A zone cut off for 15 s | The longest write took 760 ms on the median generator. The worst one had timeouts before the cut too |
| The zone's return | A few calls of every generator waited for up to 8 s |
| Power loss on all 45 machines, under 100,000 transfers/s on a new cluster with 3 million accounts | Nothing was lost, no outcome was unknown, and all 1,501 shards were consistent. The longest write took 6.9 s, of which the nodes were down for 2. The p99 was under 200 ms 5 s after the restart. The disks drop unsynced writes, but keep direct ones |
| A backup under that load, to one S3 server | 5.4 s for 165 MB |
| Its restore into 45 empty nodes | 26 s. All 3 million accounts were there, 1.2 million had changed, and **their sum was exact**. The data is too small to give a rate per node |

## What stands in the way

1. **Packets.** With spread leaders a batch has 1.1 requests, and the kernel takes 1.5 vCPUs beside 0.9 of user code. The floor avoids that with one leader per copyset, which OneLog's cost per request does not allow on 4 vCPUs.
   Transfers are worse: in the first run a node sent 20,000 packets/s for 4,800 of them. Calls between shards need one batch per pair of nodes.
2. **Slow machines keep their leaders.** The last 10% had lost up to five times as much CPU as the others, and still led as many shards. In a closed loop the fleet runs at their rate, with a fifth to a third of all vCPUs idle. Leaders would have to be divided by measured capacity.
3. **Credits refuse below the capacity,** about 0.5% of the writes on the best generators, whenever a host pauses a leader.
4. **One kind of connection survives a partition.** In both runs, the stalled calls ended 25 to 27 s after the *cut*, which is TCP's seventh retransmission (25.4 s). The client replaces a silent connection only while a call waits for it, so
   I first dropped this guess after reading that code, and the second run brought it back. Which connection it is remains untraced.

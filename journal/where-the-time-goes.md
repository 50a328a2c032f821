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
| The zone's return | Worse than its loss. The p99 was 1.4 to 2 s for 4 s while leaders moved back, and a few dozen flows per generator timed out. I guessed TCP's backoff, but the client already replaces a silent connection after 2.5 s. The 18,000 new TLS connections are the next guess; untraced |
| All 45 processes killed, and started 2 s later | Nothing was lost. The p50 was normal 14 s after the restart. The data was on disks that keep unsynced writes, so this is no power loss. One generator stayed overloaded to the end |

## Second table

The question: did the changes that followed the first table remove these failures? They were tested only in models and on one host. This run also adds the steps that the first lacked: 20 minutes, a real power loss, and a backup with its restore.

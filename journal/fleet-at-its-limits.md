---
kind: measurement
area: performance
status: current
supersedes: [where-the-time-goes.md]
---
# The fleet at its limits

## Questions

1. On machines of 4 vCPUs, where do a node's CPU time and a write's slowest 1% go under `services` from 2,000 TLS clients, and under a bulk load? One host cannot say,
   because its loopback packets are cheap and its nodes share cores. One copyset with a ninth of the load has the same load per node, so five machines and two generators answer it.
2. After the changes to admission, leaders and packets, do 45 machines load 2 billion keys, and carry the peak for 20 minutes without an error? Which machines are last, and why?
   Only the whole fleet has the slow machines, the 44 peers per node and the data that [the last run](where-the-time-goes.md) failed on.

## Method

The machines, flags and sampling are those of [the last run](where-the-time-goes.md#method). Each figure is one run, a latency is the median generator's, and every run below verified its answers.
The two series had different machines. The second used 20 generators for the preload and `services`, which divide the hottest key's load by 20, because [ten were too few](#the-generators-links).

## One copyset, before the changes

`services` at 27,800 writes/s had a p50 of 12 and a p99 of 121 ms. The floor's p99 was 10 ms on one generator and 45 on the other. A node's process took 1.5 vCPUs and its tunnel 0.85, and a quarter of the process was compaction after the preload.
**The p99 was 50 to 260 ms while a node that lost 1.75 vCPUs led, and 14 to 29 ms once it had handed over.** That decided how [leaders are divided](leaders-by-capacity.md).

## First series: `0396aca3`

| Load | Result |
|---|---|
| The preload of 2 billion keys | 413 s without an error. A node that lost 1.7 vCPUs set the rate, then stalled on compactions, and needed snapshots of 129 shards |
| `services`, 120 s on a million accounts per generator | Eight generators had no error and a p99 of 57 to 78 ms, against the floor's 77. **Two collapsed** for 100 s or more, with 940,000 timeouts |
| A zone's return | Eight of ten generators had writes of 4 to 10 s |
| Saturated `payments`; `transfer`, during the compactions | 1,250,000; 518,000 |
| The same on a new cluster, at `c4aaaf42` | 2,380,000; 636,000, with 373 errors |

### The generators' links

The collapse was in the clients, while the servers answered others in 9 ms. A generator's tunnel is one thread, which the plain requests kept about 80% busy. After a stall, pings, probes, repeats and handshakes added enough packets to keep it saturated.
The 8.4 million errors of the last run were on half of its generators too, so they probably had this cause.

The first fix, `92f91a7f`, did not hold on the second series' generators, of whose tunnel even the floor used 70%: seven of ten stayed at a p50 of 1.3 to 2.3 s. The [second fix](client-congestion-with-loss.md) has not run on such a link.
Twenty generators avoid that limit, which 2,000 services on their own machines would not have.

## Second series

The preload and `services` ran `d3e1975c` without its [rounds](rounds.md), on all 90.9 million accounts. `services` began 3.5 minutes after the preload, once the generators had read those accounts. Saturation ran `541c3e1a` on a new cluster, with ten generators, for 15 s.

| | Preload | `services`, 250,000/s, 2,000 clients, 20 minutes | `payments`, saturated | `transfer`, saturated |
|---|---|---|---|---|
| Result | 320 s, no error, no snapshot | 247,600/s, with 1.3 million errors in its first 163 s, and none later | 2,150,000/s, no error | 770,000/s, no error |
| Limit, [counted as before](where-the-time-goes.md#first-table-c8084187) | 70 s | The floor: p50 21, p99 144 ms | 2,200,000/s | 1,100,000/s |
| Half, 90% and all generators finished | 320, 320, 321 s | | | |
| Typical request, slowest 1% | | 21, 246 ms. The median second after the errors had 19 and 55, and in the last ten minutes 18 and 48 | 38, 360 ms | 100, 3,300 ms |
| Mean write inside the median, the 90% and the last leader | 236, 274, 299 ms | 12, 17, 21 ms | 38, 68, 110 ms | 58, 123, 292 ms |
| vCPUs of 4, up to the 90%: user code | 1.7 | 1.1 | 1.2 | 1.2 |
| Kernel: sending and receiving, mostly | 1.4 | 1.7 | 1.6 | 1.6 |
| Waiting for the disk | 0.03 | 0.04 | 0.03 | 0.03 |
| Stolen by the host | 0.1 | 0.15 | 0.1 | 0.1 |
| Idle | 0.6 | 1.0 | 1.0 | 1.0 |
| A write waits for: its worker, tables, the quorum | 101, 0, 129 ms | 1.3, 0.2, 10.5 ms | 7.4, 0.1, 31 ms | 32, 0, 29 ms |
| Of that, one sync | 3.2 ms | 0.9 ms | 1.8 ms | 1.5 ms |
| The last 10%: stolen vCPUs, leaders, quorum | 0.3, 24, 158 ms | 0.3, 24, 16 ms | 0.15, 33, 71 ms | 0.1, 33, 105 ms |

The machines' figures for `services` omit its first 3 minutes. The floor keeps nine fixed leaders, and its p99 was 150 ms in another run here but 26 on the last run's machines, so a ratio to it says little.

**The last leaders are no longer far behind.** Under `services` they had lost more CPU time, and led 24 shards instead of 34. At saturation they had more work: under `transfer`, 24,000 responses/s against 14,000.

A zone was cut off for 15 s under `services`, about 35 s after a restart of all nodes onto `541c3e1a`, when the longest write of a second still took 0.5 to 0.7 s. No request failed. The longest write took 1.0 s on the median generator and 2.5 s on the worst.
After the zone's return it took 0.96 and 1.4 s.

## On one host

Three alternating runs on 32 vCPUs, with the flags of the [manual](../docs/reference/performance.md). The new builds are `fb44d8ac`, and `d30c8234` for transfers. In the runs marked *, the host withheld 200 s of CPU time or more.

| Load | `992f56b7` | New |
|---|---|---|
| `payments` at 250,000/s, p99 | 66.0, 19.8, 23.0 | 17.0*, 15.1, 20.4 |
| `transfer-hot` at 100,000/s, p99 | 102* with 98,000 errors, 18.9, 18.3 | 27.1*, 23.0, 20.4 |
| One copyset at 111,000/s, p99 | 21.4, 25.1, 18.7 | 175*, 23.8, 22.0 |
| One client's reads per second | 565,000, 563,000, 568,000 | 1,695,000*, 2,025,000, 2,145,000 |
| `shared-account` for 60 s: other keys' p99, normal and under overload | | 57 and 90*, 22 and 49, 19 and 45 |
| Its goodput in the first 2 s; unknown outcomes | | 83%*, 78%, 87%; 48*, 0, 0 |

`transfer-hot` has become 2 to 4 ms slower, which was not traced. My filter of the scenario's report dropped the goodput of the whole minute, so [the shorter runs](hot-queue.md) are its only measure.

## What stands in the way

1. **The work that a bulk load leaves.** Nearly all errors of `services` fell into 85 s in which nodes throughout the fleet were throttled. The preload had compacted 12 MB/s of the 125 that it wrote, and the nodes compacted 24 MB/s then and 6 later.
   So a full level 0 is the probable cause, but its depth was not recorded. Allowing [60 tables](bulk-load-cost.md) shortens the load by leaving more of that work. A bulk load should stop adding tables at a lower depth than payments do.
   Throttled nodes also handed over 3,100 leaders in 80 s, to peers that were as throttled.
2. **Packets of clients.** Each request and its response have their own packets, because a connection has under 4 requests/s. The kernel takes 1.7 vCPUs beside 1.1 of user code, and fewer packets between peers [gained no latency](rounds.md#why-they-were-removed).
3. **The preload is bound by CPU,** with 0.6 vCPUs idle. Its batches have two requests, and it had 258 elections, before `94d0a3aa` and `03737784` removed two causes of such.
4. **At saturation a quarter of the cores still idle,** because a closed loop collects at the copysets with the hottest keys.
5. **Other keys share the saturated workers** of a shared account's transactions, and need as many of their cycles.

## Wrong guesses

- I took one run on one copyset for a gain of rounds. Two alternating pairs on the fleet showed none.
- My first comparison on the fleet erased the cluster on a fixed schedule, under generators that were still running. It was void.
- I expected the servers to limit `services`. Twice it was the clients' own traffic.

---
kind: decision
area: performance
status: current
---
# Paced event loops in nodes and clients, and prefetches in followers

## Problem

`services` at 250,000 writes/s needed 20 cores in the servers and 9 in the generator, on a host with 32. It has 340,000 requests/s on 2,700
connections, so 126 per connection and second, and no message carries two requests.

## Method

The *model* is one copyset with a ninth of that load and all 300 clients, on a busy Intel host. Two builds ran at the same time on the same
cores, mostly under one `perf record`, because consecutive runs of one build differed by 20%. Each figure is one such pair, in µs per write
unless stated. The model overstates the client, whose 300 sweep timers serve a ninth of the requests.

## Roofline

A write is 1.36 requests. The virtual machine has no hardware counters, so the misses are counted from the code.

| Part | Unavoidable for each write | Floor, µs | Before, µs |
|---|---|---|---|
| Client sockets | 1.36 sends of 5 µs, with the receiver's TCP work, and as many receives of 1.2 | 8.5 | 13 |
| Client scheduling | Nothing | 0 | 7 |
| Client and generator | About 50 cache lines, of which 15 are in the state of one of 450,000 pairs of client and shard | 7 | 16 |
| Leader sockets | The same calls | 8.5 | 11.5 |
| Leader wakeups | One for each round of replication | 1 | 4.5 |
| Leader | About 100 lines, of which 55 are new (3.5 KB in 14 allocations) and 25 come from another core | 14 | 28 |
| Four followers | Each: 15 lines, three copies of 460 bytes, 1/50 of a sync of 100 µs, and 2.6 records to sort and flush | 18 | 28 |
| Disk | 3,200 bytes, which is 800 MB/s | | |

So the floor of this design is about 42 µs per write in the servers and 11.5 µs per request in the client. A wakeup of an idle core costs the
sender about 3 µs and the receiver 5, which is more than the message.

## Changes

| Change | By itself | Decision |
|---|---|---|
| The client's sockets are on event loops that the process shares. A callback's next request leaves in the same cycle | Client per request 31.5 → 22.1 on four cores. With eight idle cores it was 49.7 before, and 28 on six after | Taken |
| A loop with many active sockets polls every 0.4 ms, and wakes a worker once per cycle. A worker has two such loops, not three | Leader 47 → 42, and the client 23.0 → 21.9 per request | Taken |
| Followers prefetch the groups of a batch, the entries and memtable slots of an apply, and the records of a flush | Their worker 18.1 → 15.5, their flush 8.7 → 6.7 | Taken |
| `sendto` and `recvfrom` in place of `write` and `read` | Leader's calls 11.7 → 11.4, which is within the noise | Taken, because it also raises no `SIGPIPE` |
| The leader prefetches five levels of each task and its shard | Start of tasks 7.6 → 7.2 | Not taken: 80 lines for 0.5% |
| An entry's first allocation fits its request's values | 7.8 → 7.8 | Not taken |
| Applies after 96 ms instead of 32, and lazy followers every 8 ms instead of 4 | Followers' worker 16.7 → 16.0 | Not taken: it delays failovers and follower reads |
| All clients on the worker's own loop | Leader 37 → 31, but that one thread is then 86% busy | Not taken |
| One client loop | Leader 42 → 42 | Not taken |
| A poll interval of 0.6 or 0.8 ms | No difference to 0.3 or 0.4 | Not taken |
| Replies end the loop's pause, through a futex | Leader 43 → 39, as without it | Not taken: a plain sleep is simpler |
| The generator on one processor, with the old client | Client per request 32.8 → 19.1, and a p99 of the send delay of 13 ms | It showed what the scheduler costs |
| `io_uring` | **Not built.** The entry into the kernel and the descriptor's lookup, which are all that a batch saves, are 2.5% of a leader. The rest of a send is TCP | |

**Wrong guess:** that a leader waits for a few long chains of cache misses, which prefetches would overlap. Its profile has no function above 2%, and
stayed as flat with them. **Wrong guess:** that wakeups were a third of a leader. They were a tenth.

The shared loops favor a process with many clients, such as the generator. A process with one client loses the sender's goroutine and one
read per response, but has too few sockets for pacing. A callback that blocks, which was never allowed, now delays other connections too.

A new node also spends 7 to 10 µs per write on page faults, until its heap has reached the memory budget after about 20 s.

## The collapse

Single runs of `services` on 45 nodes and a host with 32 AMD EPYC vCPUs, with 250,000 writes/s offered unless stated. They did not alternate, and each
version also has unrelated changes. It has four causes.

1. **The client's sweeps.** Each of 300 clients visited every unanswered call every 20 ms, so their cost was the rate times the latency. In a collapse that was
   27 to 36% of a generator that then took 10 cores. A sweep now [leaves out quiet shards](../internal/router/sweep.go), and the share was 14% at a p50 of 200 ms.
2. **The disk.** In every run that wrote about 12 GB, it fell from 600-800 MB/s at 0.3 ms to about 400 MB/s at 10 to 40 ms, for 10 s or more. The load needs
   780 MB/s, of which 570 are the log's payload. The cause is outside the virtual machine, and was not identified.
3. **New heaps.** In the first run on a new machine, populating them was 44% of the followers and 16% of the leaders, or 4.5 cores, at the sixth second.
4. **Leader changes.** Once the disk was slow, there were 116 to 1,375 transfers and 59 to 530 elections in 8 to 10 s, in five of six runs with 250,000 offered. The run at 180,000 had none.

| Version | Before the disk slowed | Afterwards, thousands of writes/s | Client µs per request |
|---|---|---|---|
| `5a1ddf9` | A p99 of 0.6 to 2 s | 150 | 31 |
| Event loops, pacing, prefetches and the small client | A p99 of 0.2 to 1.1 s | 59 and 91 | 66 and 43 |
| With quiet shards and huge pages in the generator, on a new machine | 160,000-220,000 at a p50 of 70-330 ms | The run ended before | 17.2 |
| The same with `GOGC=100` | 160,000-230,000 at 90-370 ms, with 3 cores stolen | 115 | 30 |
| The same without the low priority of flushes | 200,000-260,000 at 43-56 ms | 54 | 48 |
| Both, and `--cpus 4` | 200,000-240,000 at 40-150 ms | 151 | 29 |
| The defaults at 180,000 writes/s | All, at a p50 of 10-15 ms and a p99 of 36-79 | 154 | 33 |

So the host still lacks CPU at 250,000, and about 180,000 is its limit.

| Further change, in the model | By itself | Decision |
|---|---|---|
| Huge pages for a generator with many clients, at 1,500 shards | Client's samples 23.9 → 20.7, in a pair whose clusters were unstable | Taken |
| Flushes at the normal priority, and so without a thread for each table | Followers' flush 10.3 → 7.5, and their scheduler 2.9 → 1.8 | Not taken: see the next section |

With one client at 1,000 writes/s, the event loops left the p50 at 1.3 ms, and lowered the generator from 176 to 109 µs per request.

## Spreading, priority and batch intervals

All runs have 45 nodes, 250,000 writes/s offered, a timeout of 5 s, 9 s of warm-up and 7 s measured, on two hosts with 32 vCPUs. Builds alternated. A star marks a run during which the host withheld CPU.

| `payments` | p50, ms | p99, ms | Server µs per write | Syncs/s |
|---|---|---|---|---|
| First host: `5a1ddf9` | 5.0, 4.7, 4.8 | 17.2, 10.4, 10.4 | 62.8, 57.1, 57.1 | 17,400-18,500 |
| With the changes above | 10.8*, 5.6, 5.4 | 27.9*, 12.8, 10.1 | 55.9*, 57.0, 54.6 | 10,700*, 16,000, 16,400 |
| And flushes at the normal priority | 5.0 | 9.0 | 53.8 | 17,400 |
| Second host: with the changes above | 6.4*, 5.1, 4.9 | 20.4*, 10.0, 9.0 | 60.9*, 55.6, 52.6 | 14,700*, 17,100, 17,400 |
| And flushes at the normal priority | 5.6, 5.3, 5.0 | 11.5, 11.1, 10.1 | 55.4, 55.7, 53.6 | 16,300-17,300 |

So neither CPU nor syncs have regressed, but the p50 is 0.6 to 0.9 ms higher on the first host, for an unknown reason.

| `services` | Thousands of writes/s | p99, ms | Server µs per write | Decision |
|---|---|---|---|---|
| First host: `5a1ddf9` | 195 | 1,622 | 91.7 | |
| With the changes above | 226* | 586* | 85.3* | |
| And flushes at the normal priority | 245 | 255 | 84.1 | Not taken: at most 3%, and the p99 of `payments` was 1.1 ms higher in both undisturbed pairs |
| Or 3 ms between eager batches, and 9 between lazy ones | 251 | 277 | 82.6 | Not taken: 3 to 5%, and it needs a signal of CPU shortage |
| Or both | 247 | 177 | 80.1 | |
| Second host: with the changes above | 182*, 151 | 2,114*, 1,794 | 110*, 122 | It spread up to four copysets in each run |
| And no spreading on a shared host above 55%, with the normal priority | 223, 205 | 1,212, 1,262 | 80, 85 | Taken for leaders with many connections. It spread none |
| These two builds, measured for 24 s | 167 and 139 | 3,523 and 5,014 | 121 and 124 | 501 and 1,114 transfers, 296 and 103 elections |

The limit of 55% is 80% divided by 1.45, the ratio of 160 to 110 µs per write between five leaders and one. Applied to every load, it lowered the saturation of `payments` with one client from 707,000 to
523,000 writes/s in one pair. So it applies only from 100 connections on. That condition is tested in the planner's model, and was not measured on a cluster.

**Spreading was not the cause of the transfers in the long run.** Its 1,114 came without a spread, and no node logged that it was slow, stalled or silent. The suspect is the rule that a leader which
has been throttled for 3 s yields to any follower that is not throttled at that tick, although one disk throttles them all in turn. That is unconfirmed.

Flushes at the normal priority are commit `03f911f3`, which the next one reverts.

Three alternating runs of `services` with 25 s of warm-up, on a host whose CPUs waited 280 to 1,060 s per run for their hypervisor: 69, 61 and 130 thousand writes/s, against 103, 66 and 84 for `9b471f3`.
The p50 fell from 2.5-4.1 s to 76-819 ms, and the reads doubled, but the writes did not rise.

## What remains

The model's leader has 42 µs per write: 10 in socket calls, 6 to decode and admit, 7 to evaluate, 4 to commit, 3 in waits, and the rest in parts below 2.
Its followers have 16 in their workers, 3 to 10 in flushes and 4 in the runtime and samplers. That is about 70 against the floor's 42, and the target of 45 is missed.
One copyset with TLS held 111,000 writes/s at a p99 of 22 ms and 160 µs per write. In the profiled run all five nodes led shards, so the clients used 10,000 connections.

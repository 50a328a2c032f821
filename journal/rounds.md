---
kind: decision
area: performance
status: current
---
# Rounds of syncs and packets were built, and removed

Commits `e0bfeee1`, `efd10420` and `d3e1975c` have the code. Rounds halved the syncs, but [gained no latency on the fleet](#why-they-were-removed), and lengthened commits at a moderate load, which breaks promise 7.

## Problem

On [separate machines](where-the-time-goes.md) with spread leaders, the kernel took 1.5 of 4 vCPUs. A packet costs about 30 µs there, whatever its size. Each of a node's two workers
sent its own batches to each peer on its own timer, each batch caused a sync and an acknowledgement in a further packet, and TCP acknowledged every second packet in yet another.

## The limit

The *model* is one copyset on 8 cores of a busy host, with two workers per node and spread leaders. The kernel has no `netem`, so a user-space tunnel delays packets by 1.2 ms each way, and counts them.
The first column is `services` at 27,800 writes/s, which are 37,700 requests/s, from 2,000 TLS clients. Those cores were saturated, which enlarges the batches of peers.

| Packets per second, for the copyset | Before | Least | Why |
|---|---|---|---|
| Requests and pings | 37,600 | 37,000 | A connection has under 4 requests/s, so none share a packet |
| Responses and pushes | 36,800 | 37,000 | The same |
| TCP's acknowledgements of responses | 25,100 | About 25,000 | Linux delays one for at most 40 ms on such a round trip, and the next request comes after 260 |
| TCP's acknowledgements of requests | 5,200 | 0 | They occur only when a response takes over 40 ms |
| Between peers: batches, their acknowledgements, heartbeats and pings | 19,200 | 10,000 at one per 2 ms for each of 20 directions | Commit indexes and the confirmations of reads already travel in the batches |
| TCP's acknowledgements of those | 4,600 | 0 | With equal rates in both directions, data carries them |

A packet between peers costs two nodes. So a node handled 21,000 packets/s for clients and 9,500 for peers, and **only the last third can shrink.** A request also needs one `recvfrom` and one `sendto`, and has no more.
On a real machine the two workers had 3,300 waits/s and started 940 syncs/s, and the two client loops had 3,900 waits/s.

## Options

Only the last was built. The others are estimates for one direction of a pair of nodes, which had 960 to 1,300 packets/s with data.

| Option | Packets/s | Why not |
|---|---|---|
| A batch leaves early with an acknowledgement, or the batches of lazy followers and their acknowledgements wait for another packet | 800 to 900 | The workers still send separately, and the syncs remain |
| A pause after each packet of a connection | 500 | A commit waits for the batch, then for the pause, and for another one on the way back |
| All workers send at multiples of a common interval | 500 | The same wait on the way back, and the syncs remain |
| **One sync per interval, and everything leaves when it ends** | 300 to 500 | Built |

An acknowledgement cannot leave before its sync, so that is the one moment at which sending delays nothing. The wait moves in front of the follower's sync, where it also saves syncs. All four followers get each round, because
their packets leave anyway, so a commit takes the faster two of four again. No message changes, and a node needs no such peer.

## Results

One copyset of real machines with 4 vCPUs, `services` at 27,800 writes/s from 2,000 TLS clients, with one run of 25 s each unless stated. The floor had a p50 of 9 and a p99 of 18 to 22 ms. The figures of nodes are means of the better four.

| | p50 / p99, ms | Kernel, vCPUs | Process, vCPUs | Syncs/s | Mean commit, ms | Most stolen from a node, vCPUs |
|---|---|---|---|---|---|---|
| Without rounds | 14 / 32, and 13 / 32 in a second run | 1.71 | 1.29 | 795 | 7.8 | 0.36 |
| **Rounds** | 12 / 29 | 1.43 | 1.17 | 496 | 6.8 | 0.52 |
| And client loops that poll once per half round | 15 / 49 | 1.30 | 1.11 | 407 | 8.4 | 1.01 |
| Rounds, and 6 processors instead of 16 | 13 / 45 | 1.44 | 1.23 | 395 | 8.6 | 0.71 |

**The p99 follows the leader that loses most to its host, not the variant.** On other machines it was 50 to 260 ms while a node with 1.75 stolen vCPUs led, and 14 to 29 once it had handed over.
The slower client loops save about 0.1 vCPU and add about 0.6 ms by calculation, which these runs cannot resolve. They were not kept.

| The model at 20,000 writes/s, 300 clients, no TLS | Peers' packets/s | Syncs/s | Server µs per write | p50, ms |
|---|---|---|---|---|
| Without rounds, three runs | 34,200, 31,900, 32,600 | 4,100, 6,700, 5,200 | 180, 185, 188 | 7.3, 7.1, 8.8 |
| Rounds, two runs | 8,200, 9,800 | 1,300, 1,400 | 163, 146 | 17.0, 9.4 |

Other work kept those cores fully busy, so rounds had their longest length, and the latencies are noisy. Saturated `payments` gave 132,000, 206,000 and 294,000 writes/s with rounds and 184,000, 250,000 and 256,000 without, which decides nothing.

## The length

It is the node's own CPU utilization times twice the round trip, so that only a node that lacks CPU time pays, and pays in proportion to what a commit takes anyway. The runs above used the utilization times the *mean* round trip of the pings, which includes
the waits for busy loops. That can start rounds on one host: `payments` at 250,000 writes/s on 45 nodes had a p50 of 6.1 and a p99 of 16.9 ms in one run, against 5.1 and 13.4, and saturated at 742,000 against 658,000.
The shortest recent round trip measures the network alone, and leaves one host without rounds.

## Cost

A commit waits for about half a round at the leader, and again at the follower: see [the measurements](rounds-beside-other-processes.md). At 100 writes/s in the model the p50 was 3.9 and 3.8 ms, against 3.8 twice without rounds. A busy node without writes has no syncs, so the confirmation of a read waits for up to two rounds instead of 2 ms, unless its stream has nothing outstanding. That was not measured.

## Why they were removed

An independent check by a model [measured longer commits](rounds-beside-other-processes.md) at a utilization of 50%. So both designs ran on 45 machines, under `services` at 250,000 writes/s from 2,000 TLS clients on 20 generators.
The runs alternated, and each lasted 18 s after a restart. A latency is the median generator's, and the figures of nodes are means of the best 90%.

| | p50, ms | p99, ms | Kernel, vCPUs | Syncs/s | Mean commit, ms |
|---|---|---|---|---|---|
| Rounds | 16.4, 16.6 | 40, 42 | 1.70, 1.59 | 494, 590 | 7.5, 6.7 |
| **No rounds** | 16.8, 16.8 | 41, 42 | 1.71, 1.69 | 969, 929 | 7.0, 6.9 |

The gain on one copyset had been one run, with longer rounds than `d3e1975c` has. The packets of clients are two thirds of all, and rounds do not touch them. In the second run without rounds, the worst generator had a p99 of 1.5 s.

## Wrong guesses, and what remains

- **Garbage collection** runs up to 16 threads on 4 vCPUs, and I took it for the tail. With 0.4 GB of live heap it lasted about 50 ms in every 12 to 17 s, which is 0.4% of the time. A full heap was not measured.
- **Long cycles.** In a trace of a real node, the workers spent 8% of the time in stretches of over 2 ms, the longest of 8 ms. They cannot explain 100 ms.
- **Saturation is not bound by the cost of a write.** The model needs 18 to 25 µs for all five replicas, with a flat profile, which is one vCPU per node at 2,200,000 writes/s.
- **One copyset at 111,000 writes/s** on 32 cores still misses a p99 of 10 ms. Single runs had 13.6, 26 and 34 ms. A window of two batches with lazy followers at 2 ms gave 12.7, and client loops at 0.1 ms 12.0, so neither was kept.
  The leader collects for about 22 ms and the generator for 30 to 50 ms every 4 s, which together exceeds 1% of the time, but a generator without collections had 20 ms.

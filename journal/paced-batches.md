---
kind: decision
area: transactions
status: current
---
# One batch of calls per pair of nodes, paced by the CPU of both

## Problem

On [45 machines](where-the-time-goes.md) with spread leaders, `transfer` saturated at 161,000/s, and a node sent 20,000 packets/s for 4,800 transfers.
[Direct calls](direct-calls.md) were batched per worker, which paused for 50 µs per frame. That suits nine peers and one worker. With 44 peers and two workers it allows
40,000 frames/s, so no batch formed below the saturation of a worker. On one host, 45 spread nodes sent 3.4 frames and 1.1 pure TCP acknowledgements for the four messages of a transfer.

## Limit

| Per transfer | Alone | At 12,200/s per node, which is the target |
|---|---|---|
| Log entries | 3, of which the client waits for 2. The end of the decision needs none | The same 3 effects. A shard gets 1,100 a second, so an entry per 2 ms has about 2.5 |
| Messages between leaders | 4, of which the client waits for 2 | 1,100 a second for each peer |
| Their packets | 2, and 2 that can wait for others | 0.18, with a round per 20 ms: 2,200 a second and node, of 22 messages each |
| Their system calls | A send and a receive per packet, and a wakeup | 0.36 |

Halving the round's 20 ms takes 10 ms from a transfer. It doubles the 0.2 vCPUs that a node spends on sending and receiving these packets, at 45 µs each.

## Options

| Option | Verdict |
|---|---|
| A longer constant pause | Not built. The right one differs tenfold between a machine at 50% and one at 90% |
| One frame in flight per pair, as in Nagle's algorithm | Not built. A vote takes a commit, so a second prepare would wait for that, or need a further packet, at any load |
| A pause in proportion to the response time of calls | Not built. Waits for locks would lengthen it, and it would lengthen those |
| A pause per frame of 50 µs × *u* / (1 − *u*) at the utilization *u*, for the whole node | Chosen. A node then sends 20,000 frames/s at 50%, and 2,200 from 90% on |
| The same up to *u* = 0.95, which is 1,050 frames/s | Dropped. With 20 nodes on 8 cores at 15,000/s, the p50 was 37 instead of 20 ms, at the same CPU time. One run |
| Each frame states the pause, and the peer keeps it too | Chosen. In a closed loop the slowest node sets the rate, and pays for what idle nodes send it |

## Measurements

45 nodes, 1,500 shards and TLS on 32 vCPUs, in three alternating runs of 6 to 8 s. All answers were verified. The change is the first of the two commits, without the
replication's rounds. Spread leaders were forced by a patch, and had two workers.

| Load | Before | After |
|---|---|---|
| `transfer`, spread, 16,384 in flight: transfers/s | 67,000, 83,000, 83,000 | 96,000, 94,000, 106,000 |
| Its packets of calls per transfer, with acknowledgements | 3.1, 2.7, 2.7 | 1.9, 1.9, 1.7 |
| Its server µs per transfer | 341, 274, 277 | 241, 244, 220 |
| `transfer`, spread, 40,000/s: p50 | 26.8, 22.3, 28.3 | 23.9, 23.2, 22.5 |
| `transfer-hot`, concentrated, 100,000/s: p50 | 13.0, 12.4, 12.2 | 13.3, 12.9, 12.1 |
| Its p99 | 31.7, 26.4, 22.0 | 25.5, 23.7, 21.2 |
| `transfer`, 100/s: p50 | 2.8, 2.7, 2.6 | 2.7, 2.6, 2.7 |

A node has 0.7 cores there, and 2,200 transfers/s. Its frames are bounded by time, so they should fall further per transfer on a machine of its own. That is not measured here.
The next figures are from 8 cores of a busy host, where only counts are steady.

| Change by itself | Load | Without | With |
|---|---|---|---|
| The paced batch | Packets/s of calls that one node with a saturated core receives, among 10 at 12,000/s | 5,100, 5,300, 5,300 | 2,700, 3,600, 3,600 |
| The stated pause | The same | 2,700, 3,600, 3,600 | 2,500, 2,500, 2,500 |
| Responses to commits wait for 30 ms, and due times are rounded | Packets of calls per transfer, 20 nodes at 5,000/s | 5.4, 4.7 | 4.2, 4.2 |
| All of them | System calls per transfer, 20 nodes at saturation, one run | 7.3 | 5.9 |

## Cost

On nodes at 90% with 44 peers, a transfer waits for two rounds, 20 ms on average and up to 60 ms, and holds its locks longer. `transfer-hot --return-balance` on 20 spread nodes
saturated at 23,000 to 27,000/s, against 20,000 to 28,000. At 8,000/s its p50 was 9.7, 11.8 and 18.8 ms, against 10.8, 8.9 and 10.1.
Other processes on the machine count as utilization, those of a low priority too.

## Idle cores in a closed loop

No limit on calls causes them. With 16,384 in flight on 20 nodes, 2 requests were refused in 6 s, none was repeated, and 3% of the CPU time was idle.
On the fleet the median node used 2.2 vCPUs. The last ones had lost 1.5 of their 4, so that same work saturated them, and the requests collected there.

## Wrong guesses

- That a high utilization shows a lack of CPU time. Replication fills what the calls free with smaller batches: at 40,000/s a transfer took 565 µs before and after. Hence the bound on *u*.
- That a profile would show a hot function. At saturation none has over 3%, and the functions of the delivery have about 5% together, beside their system calls.

## Open

- Linux acknowledges the second of two small segments at once, so a fifth of the packets are still pure acknowledgements. Only strict alternation would avoid them.
- A commit gets an entry at once, although it could wait for its shard's next one. By Poisson's formula that would save 13% of the entries at the target. Not built.
- Spread leaders on one host still need over three times the CPU time of concentrated ones, so the controller keeps concentrating them there.

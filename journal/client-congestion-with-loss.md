---
kind: bug
area: client
status: open
---
# A client measured its path by the connection that had lost no packet

**Found by** a run on separate machines, with the fix of the [first collapse](client-congestion-collapse.md), and reproduced by an independent check by a model. Each generator's link was 95% busy.
After a burst of new connections, 7 of 10 stayed at a p50 of 1.3 to 2.3 s. Each sent 200,000 to 400,000 pings and 160,000 to 210,000 repeats beside 550,000 batches.

## Cause

The round trip was that of the latest message with an answer, so every delayed answer was ignored. That suits a queue that grows. A full queue drops packets instead, and stays short.
Each connection then waits for its own retransmissions, while another answers at once. So no timeout grew, no batch grew, and the fast answer confirmed the slow link's failure. The model's queue had no limit.

## Fix

Once most links have answered a ping late, the round trip is at least the longest delay that two of them have had in the last 1.5 to 3 s. The majority keeps a slow copyset or a returning zone from delaying the detection of another node.

`TestSubmit_BoundsPacketsWhenASharedQueueDropsThem` limits the queue to 25 ms, and counts 6,800 calls from 10 s after a burst. A handshake counts as 30 packets.

| Utilization | Packets and repeats before (2 runs) | After (30 runs) |
|---|---|---|
| 95% | 12,987-13,604 and 3,494-3,697 | 6,772-7,462 and at most 153 |
| 133% | 13,023-13,320 and 7,857-9,330 | 4,745-5,263 and at most 987 |

On real processes, 40 clients send 1,000 writes/s for 25 s to five leaders, through `tc tbf` on their output. The host was busy. Each cell has the repeats, dials and errors of one run:

| Capacity, of the normal packet rate | Queue | Before | With each link's latest delay | With its highest recent delay |
|---|---|---|---|---|
| 90% | About 50 ms | 51,569, 1,362, 2,861 and 55,512, 1,440, 3,044 | 22,591, 647, 1,509 | 3,348, 147, 230 and 3,263, 163, 0 |
| 80% | About 15 ms | 204,060, 3,891, 13,036 | 187,153, 3,672, 11,847 | 40,950, 947, 3,384 and 19,623, 524, 282 |

The latest delay sufficed in the model, which has 45 links and no acknowledgements.

## The other libraries

Python, Node and Java got the rule later. 40 clients send 25,000 writes in 25 s to five nodes, with a timeout of 5 s. Without a limit they send about 2,000 packets/s.
At 1,500 packets/s, none of the old libraries had an error. Each cell has the errors and dials of one run on a busy host:

| Library | Packets/s, and the queue's length | Before | After |
|---|---|---|---|
| Python | 1,000 and 15 | 639 and 180 | 2 and 21 |
| Java | 1,000 and 15 | 1,597 and 302 | 1 and 6 |
| Node | 1,000 and 15 | 1,085 and 359 | 36 and 34 |
| Node | 800 and 40 | 2,030 and 263 | 367 and 41 |
| Node | 600 and 10 | 6,661 and 834 | 324 and 65 |

Each library's program `lifecycle` tests the rule.

## Costs and what remains

- A link that is cut within 2 s after a total loss of packets and its backoff is relayed after 2.8 to 5.1 s in the model, instead of 0.8 to 5.0 s. After 4 s it takes 0.8 to 1.1 s. A pushed failover does not wait for this.
- **Under lasting loss, pings still add 15 to 20% to the batches on real processes,** and some calls time out.
  `test/repro/lossy_link_times_out_calls.py` shows the timeouts.
- No run on separate machines has confirmed the rule.
- The other libraries do not delay their batches on a slow path. At 600 packets/s, Node lost 324 calls, and Go 0 and 9 in a similar load.

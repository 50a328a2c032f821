---
kind: bug
area: client
status: current
---
# A client's failure detection kept its own network saturated

**Found by** a run on separate machines. A generator with 200 clients, 9,000 connections and 34,000 requests/s has one tunnel, which is 80% busy. After a stall of about a second, two of ten generators stayed at a p50 of 1 to 3 s for
over 100 s, beside healthy nodes. Each sent 1.5 to 1.8 million pings, 0.7 million probes and 2 to 2.8 million repeats, and made 19,000 to 48,000 handshakes. The others had 3,000, 0, 300 and 47. When a zone returned, eight of ten did the same.

## Cause

Every timeout was fixed, and judged one link alone. Behind a queue of over 140 ms nearly each request got a ping, from 760 ms a search and a repeat, and from 2.5 s a handshake. That traffic kept the queue long.
The [smaller client](small-client.md) had deleted the detector for this, and kept only the protection against its own lack of CPU. The other three libraries pinged every 150 ms, and closed all connections after 1 s.

A returning zone has a trigger of its own. Each replica pushed each returning leader, up to 12 times a second on every connection. That is up to 108,000 packets/s for such a generator, by calculation.

## Fix

- **A link is judged against the others,** as TCP's RACK judges a segment: it has failed only if a later message has an answer elsewhere. A shared queue cannot cause that order, however long it is. While nothing answers, one link per 2.5 s is replaced, to find out when the path is back.
- **Timeouts follow the round trip of the latest answered message.** Only a pinged link raises it. A mean of all requests would let a leader with a slow disk delay the detection of a real failure.
- After a silence of all links, each gets as long again for TCP's backoff, and the Go client replaces connections 200 ms apart.
- **The Go client batches more on a slow path.** Without that a stall drains only at the spare fifth of the capacity.
- **A transfer of leadership causes no packet.** The previous leader redirects its clients, and the news joins each stream's next batch. A failover is pushed as before. The answer to a ping that carries leaders has the `node_id`, so that it still counts as an answer.

## Numbers

`TestSubmit_DrainsAfterAStallOfASharedLink`: four clients with 170 writes/s each and 45 connections, whose packets in both directions share one queue that is 83% busy. A handshake counts as 30 packets. With loss, each connection follows TCP's backoff.

| Fault | Before | With the comparison and the timeouts alone | Final: longest call | Pings, repeats, handshakes |
|---|---|---|---|---|
| Stall of 300 ms | 2.6 s at the end, and rising | Drains | 0.5 s | 178, 0, 0 |
| Stall of 1 s | Timeouts to the end | Drains | 1.7 s | 180, 13, 0 |
| Stall of 2 s | The same | 0.4 s after 12 s | 5.2 s | 180, 40, 4 |
| Stall of 3 s | The same | 0.5 s after 17 s | 7.4 s | 180, 73, 4 |
| Loss for 1 s | The same | 1.4 s after 7 s | 2.8 s | 213, 16, 0 |
| Loss for 2 s | The same | 3.3 s after 12 s, with 140 handshakes | 6.0 s | 218, 31, 4 |

Before, the five longer faults each cost 900 to 6,900 pings, 5,600 to 10,600 repeats and up to 277 handshakes. Now every call takes under 21 ms from 3 s plus three times the fault's length, which is when the test looks.
Batching alone did not cure the loss of 2 s, which still had 142 handshakes: the first connection to recover condemned all others. The allowance for the backoff and the pacing did.
One cut link among 45 is still relayed within 850 ms, also 7 s after a stall.

## Costs

- A client that loses its whole network keeps sending on silent connections for up to 10 s instead of 1, so more of its writes end as unknown instead of not applied.
- After such a loss of 2.5 to 10 s, its calls can wait about 3 s longer, by calculation. A client in a zone that is cut off still hears its own zone, and is not affected.
- The one link that is replaced first has the slowest calls of the table.
- On a path with a round trip of 140 ms or more, a concurrent request waits up to a quarter of that for its batch.
- A client that has had no batch from a shard's replicas since a transfer pays one `not_leader`.
- The Python, Node and Java libraries have the comparison and the timeouts, but neither batch more nor pace their handshakes. `TestSilence_OfAllConnectionsReplacesFewOfThem` covers them, but no model with a limited rate does.

`TCP_USER_TIMEOUT` is set only between nodes. The node's reset after a lost push now needs three retransmissions instead of two, because on a slow path two already reach a timeout of 1 s.

---
kind: bug
area: client
status: current
---
# After a partition, writes waited for TCP's retransmission

**Found by** the runs [at full size](where-the-time-goes.md), and traced by an independent check by a model. After a cut of 15 s had healed, writes took 2.5 to 8 s.

## Cause

1. The Go client checked a connection only while a call waited on it. The calls moved to the new leader after 400 ms, so the connection stayed, with its next retransmission 25 s after the cut.
2. All four libraries took any batch for an answer. The node's direction worked at once after the heal, and its pushes of the returning leaders hid that the other did not.
3. Found while fixing these: a push to an idle client can be lost too. The client cannot know, and its next response waits behind that push.

## Fix

| Connection | Now |
|---|---|
| Client to node | A push is no answer, and the Go client's sweeps check each link that owes one. The other libraries already kept counting after a call had left, until a push arrived |
| Node to client | At the first input after a push, the node reads `TCP_INFO`, and resets the connection if it waits for a retransmission with a timeout of 1 s or more. That is one system call per push and connection |
| Forwarding | It uses the Go client's router, and gets no pushes |
| Calls between shards | `TCP_USER_TIMEOUT` of 2 s. Both ends always read, and a call already closed it after 700 ms of silence |
| Peers | Unchanged. Both ends send heartbeats, and the one that hears none closes after 330 ms |

**`TCP_USER_TIMEOUT` was the first plan for clients, and was not built for them.** Linux also applies it to a closed receive window. A node pauses its input while it waits for memory, and a client may read slowly, so
both ends would lose working connections. It also ends an idle connection after one lost keepalive, and Node cannot set it. `TCP_RTO_MAX_MS` needs Linux 6.15, and still allows a wait of 1 s.

A link now becomes unusable after 760 ms of silence instead of 1 s. That restores the relay past a cut link within 850 ms, and still exceeds a host's pause of 500 ms. The connection is replaced after 2.5 s, as before.

## Numbers

50 Go clients, 1,000 writes/s, five nodes in network namespaces, and all packets of the leader dropped. One run each, on a host with a load average of 40 to 100.

| Length of the cut | 0.7 s | 1.6 s | 3.5 s | 7 s | 15 s | 30 s |
|---|---|---|---|---|---|---|
| Longest write from the heal on, ms | 68 | 117 | 609 | 1,526, and 8 in a second run | 37 | 449 |

The runs had a low priority, except for the second of 7 s. That one had no connection in backoff. The 1,526 ms came 4 s after the heal, among other slow seconds, and were not traced. These runs precede a [later change](client-congestion-collapse.md) of the same code. After it, at a high priority, cuts of 1.6, 3.5 and 15 s gave 55, 98 and 61 ms.

2,000 TLS clients with 91,000 connections to 45 nodes sent 20,000 writes/s on 32 cores, while nodes and generators were paused 60 times in 18 s, for 100 to 500 ms each. There was no error and no new
connection, and the longest write took 697 ms. That is one run, and it pauses processes, whose kernel still acknowledges packets.

## Costs

- A node that pauses for 760 ms to 1 s now causes a search and relayed calls. It caused none before.
- A Go client replaces its connection to a node that pauses for over 2.5 s even if its calls have left, and so pays a handshake when it needs that node again.

## Tests

`TestLink_ReplacesAStalledConnectionThatItsCallsHaveLeft`, `TestLink_TakesNoPushForAnAnswer`, `TestSilence_EndsAConnectionThatItsCallHasLeft` for all libraries, and
`TestPush_ThatWaitsForARetransmissionEndsTheConnectionAtItsNextInput`, which drops real packets with a socket filter. Each failed without its fix.

`TestDo_RarelyDialsWhileTheProcessHasNoDescriptor` failed in 2 of 100 runs before these changes. The router's note of the shortage expired just before the dial that renews it. It now outlasts that dial.

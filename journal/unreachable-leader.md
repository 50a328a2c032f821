---
kind: bug
area: consensus
status: current
---
# A leader that received no requests kept its shards

**Found by** an independent check by a model, on real processes.

**How it showed.** With the leader's client port dropped, no write succeeded for 14 to 16 s. With packets above 1,400 bytes to it dropped, no write of 2,000 bytes succeeded in 64 s, and `status` found no fault.

**Cause.** The [probe of the client address](unfit-nodes.md) had only small packets, and no large write reached the leader, so its peer connections showed nothing either.
The probe also ran every 5 s, and needed three rounds in which four peers timed out in turn.

**Fix.**

- A peer's call back, and a repeated request for one, carry a header of 9,216 bytes, which exceeds a jumbo frame. Every release ignores it. A header, unlike a body, waits for no memory budget.
- A round starts early when the node's request rate halves, but at least 1 s after the last one.
- After 250 ms a round asks the other peers concurrently, and a round whose failure a peer has reported is repeated at once. A verdict still needs three rounds without one success.
- A congested node keeps the sequential rounds and their pauses. That is one with a busy resource, a backlog, a full client port, or a scheduling delay or round trip above 100 ms.

| Longest time without a write, five nodes | Before | After |
|---|---|---|
| Client port dropped, three runs | 14.4, 15.1, 15.8 s | 3.7, 3.8, 3.8 s |
| Large packets dropped, three runs | Over 64 s | 3.9, 4.0, 4.1 s |
| Client port dropped while idle, one run | Not measured | 7.0 s |

| Rejected option, not built | Reason |
|---|---|
| Probe every second | Five times the handshakes on an idle cluster, and each probe can replace a client's connection at a full port |
| Concurrent rounds on every node | 3 s of overload would move the leaders, and the overload with them |
| No pause after a round that no peer has answered | If all peers have the fault, the healthy node would reach its verdict after 6.3 s, before their repeated probes arrive after up to 7.3 s |

**What remains.** These bounds are computed from the timeouts. A leader whose rate does not halve, as when it was idle, waits for up to 5 s for its first round: about 9 s in all.
One whose own calls fail too, as TLS handshakes do with a wrong MTU, needs 8.3 s for its rounds. A congested one needs up to 14 s for them, or 26 s if no peer answers.
One peer of `992f56b7` whose small call succeeds hides the loss of large packets. A message from forwarders that get no answer could start the round of an idle leader, and was not attempted.

**Cost.** 9 kB per node every 5 s. A node with a bursty load probes up to once a second. A probe that takes over 250 ms causes three more.

**Tests.** `TestLeader_ThatReceivesNoRequestsYieldsWithinFiveSeconds`, for which the simulated network learned to lose large packets towards a host, and `TestTrafficObserver_*`.
`test/repro/unreachable_leader_keeps_shards.py --idle` is an expected failure.

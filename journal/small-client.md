---
kind: decision
area: client
status: current
supersedes: [client-failover.md]
---
# A client without probes, limiters or saturation detectors

## Problem

The router still had everything that [pushed leaders](pushed-leaders.md) and the [node's controller](node-admission.md) replace: probes with shared turns and latency
estimates, disputes, a guess of the successor, paced replays, a limiter per shard and a detector that scaled every timeout. No other language could port that,
so the protocol page described a client that did not exist.

## Decision

| Job | Before | Now |
|---|---|---|
| Find a leader without a push | Probes, on a schedule of their own | The requests themselves: one read and one write of the shard per backoff. The others wait |
| Notice a silent node | Unusable after 240 ms, scaled by up to 16 | Pinged after 140 ms, late after 260 ms, unusable after 1 s. A late standby is replaced, and nothing else happens before that second |
| Tell its own lack of CPU from a silent node | A detector with four averages | Silence is counted in sweeps, each of which adds at most 30 ms |
| The second connection | A replica that differs by client | The likely successor: nodes list replicas in their order of succession. A failover then needs no handshake |
| Reach a leader that only this client cannot | A relay after probes, renewed each second | The replica that names it forwards, until the leader's link works or the relay fails |
| Refresh the routing | A gRPC connection, with a TLS handshake, each minute | A ping on an open connection. gRPC remains for the first contact, for nodes of `9b471f3`, and when a repeated refresh changes nothing |

The first contact stays on gRPC. The commands share that code, nodes of `9b471f3` have nothing else, and the generated messages link gRPC anyway.

## What went wrong

- **A round trip above 1 s never finished.** Each attempt was withdrawn just before its answer, which was then ignored. The result of any attempt now ends a call, because all have its identity.
- **A search with writes can make an outcome unknown,** if the deadline falls between an attempt and its refusal. A call with under 10 ms left no longer searches.
- **One search turn per shard starved reads** behind a write that the leader kept refusing. Reads and writes have a turn each.
- Follower reads left a late link so soon that it never became unusable, and so they were never relayed.

## Costs

- Nodes of `9b471f3` push nothing, so during an upgrade a silent leader delays writes by 1 s instead of 400 ms.
- A client that alone cannot reach a leader waits 1.1 s for the relay, instead of 0.85 s. A [later change](stalled-connection-after-partition.md) restored that.
- Without the detector, a client behind a saturated link [collapsed](client-congestion-collapse.md).
- Nodes still answer `probe_shard_id`, which the forwarders of `9b471f3` send during an upgrade.

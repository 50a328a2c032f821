---
kind: bug
area: consensus
status: current
---
# A leader that could not serve kept its shards, and looked healthy

**Found by** an independent check by a model, on real processes.

**How it showed.** With four healthy replicas beside it, a leader kept its shards for as long as one of these lasted: hung table reads, a dead or changed client port, an expired
certificate, or a wrong MTU. `status --check`, `/readyz` and the alerts stayed green, as they did for a node without peer connections or with a frozen disk.

**Cause.** Only the log, the flushes and the latencies could make a node unfit, and each signal of health had its own shorter list.

**Fix.** A node has one *fault*, which readiness, `status` and `onelog_node_problem` all report, and which makes it unfit if another leader would do better. An unfit
leader transfers only to a fit voter, so nothing moves when all nodes have a fault.

| Fault | How the node learns of it |
|---|---|
| A read hangs | It has run for 3 s of the node's ticks, so a pause of the process does not count |
| The client address is unreachable | Every 5 s the node asks a peer to call it there. The fault needs three rounds in which no peer succeeds |
| The certificate has expired | By its own clocks |
| Large packets are lost | Its connections to most peers have each ended three times in quick succession. A transfer cannot finish then, so a leader with stalled commits resigns |
| No leader is reachable, a worker is blocked, or the log or the flushes fail | These only change the signals. They have their own rules for leadership |

Hung reads and lost packets vanish once the node stops leading. It therefore stays unfit for 10 s, doubled with each relapse, and is shown as slow meanwhile.

| Rejected option | Reason |
|---|---|
| The node dials its own client address | That fails behind a port mapping, and passes a firewall that stops everyone else |
| Every node probes every peer, and reports the result | Needs a new peer message, and four times the handshakes |
| A configured address that differs from the registered one is a fault | The registered one may still lead to the node. The difference now counts only until a peer has reached it |

A peer that did not answer first counted as one that could not reach the node. An independent check by a model then made the only serving node of three unready. A single such peer is now no evidence
(`TestNode_HasNoFaultWhenItsOnlyPeerTakesNoNewConnection`).

**Several silent peers.** A review by a model suspected two more cases, and the simulation showed both. With two of three client addresses unreachable, the third node had the fault too, because it could call neither peer.
All were then unfit, so the leaderships stayed on a node that no client could reach. And a fault outlasted its cause while no peer answered, because only a successful round ended it.

The node's own calls cannot tell its fault from that of all its peers, but their calls can. A node whose last round had no success now marks its requests. Each uses a new connection, so its arrival at the registered
address counts as a successful round of the recipient. A node with the fault and no connected peer calls its own address, and only a success counts.

Counting every request of a peer was not taken. A node that can open no connection cannot forward either, and the occasional requests of healthy peers would make its fault come and go.
The marked requests [had that effect too](ready-without-forwarding.md). Peers of earlier releases mark nothing, and the earlier behavior remains beside them. The tests are `TestNode_LeadsWhenBothOfItsPeersTakeNoNewConnection` and `TestNode_EndsItsAddressFaultWithoutAPeerThatAnswers`.

**What remains.** A node without free inodes has a fault only once a flush or a new log segment fails. A client address that the peers reach and the clients do not is no fault.
A node with lost packets stalls its shards for about 3 s each time that it leads again, at most every 11 minutes in the end.

**Cost.** Two short connections per node every 5 s. `status --check` now fails while any node with replicas reports a problem, a log sync of over 500 ms included.

**Tests.** `TestLeader_ThatTakesNoNewConnectionYieldsUntilItDoes`, `TestLeader_WhoseTableReadsHangYields`, `TestLeader_WhoseLargePacketsAreLostYields`,
`TestNode_WithoutPeerConnectionsIsNotHealthy` and `TestLeaders_StayWhenEveryNodeHasAFault`.

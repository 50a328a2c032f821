---
kind: bug
area: recovery
status: current
---
# Nodes that a recovery declared lost kept serving

**Found by** an independent check by a model, in three forms. In each, the lost nodes answered linearizable reads with old values, and acknowledged writes that the cluster lacks.

| Form | Cause | Fix |
|---|---|---|
| A copyset was cut off, recovered from a backup and removed. It still served 30 s after the network healed | A node asked for topologies only at a start, after a pause and on a new peer connection, and this group had no peer among the survivors | Every node asks one other per second, and an unreachable one every second. A fenced node stores the fence, and so passes it on |
| The lost nodes started while both nodes that they knew hung, beside three added nodes that had the fence | Only the lost node asked | The topology keeps the lost addresses after `node remove`. They join the same rotation, and a node gives its topology to a lost store that it finds |
| The lost nodes ran release 1.0.0 | That release never asks | `recover` refuses format version 1 until the operator confirms that they will not run with it. No change to a later release can stop three of its nodes that reach only each other |

Clients made it worse. Discovery took the first ready answer, so `onelog get` with all endpoints used the lost side in 13 of 36 runs. It now takes the highest version, which is the recovered
side's: only that side has a controller, or else the recovery has raised the version. The routing omits every node whose store is lost, which also protects older clients and forwarding nodes.
Sending the routing version with each request would have needed every client to change, and the lost nodes to understand it.

**Why the rest cannot be fixed.** Let L be a majority of a shard, and S all other nodes. In run A, S crashes. The promise that a majority serves makes L answer within a finite time T. In run B, S is
recovered without L and takes a write, and every message from S to L is delayed beyond T. L receives the same messages in both runs, so it answers in B too, with the old value. A client that has heard nothing from S is in the same
position, and cannot refuse either. Only a lease from a third party would separate the runs, and L would then stop whenever that party is unreachable. So exactly this remains: a lost majority serves clients without
the recovered routing, from its start or partition until the first message from a node with the fence. Polling bounds that delay, and cannot make it zero.
A write that L acknowledges meanwhile is not lost from its disks: [the fenced stores keep it](fenced-writes-erased.md), and a repeated `recover` restores it unless the recovered shard has
taken a write too. Two such histories have no correct merge, because each may have spent the same balance.
A second check showed the same for a client that starts while the survivors pause for 1 s. Discovery waits 200 ms for them. A longer wait would only move that bound, and delay every start while a node hangs.

**Cost.** One status call per node and second, on a new connection. The addresses of removed lost nodes are polled for good, each about once per second by the whole cluster. A client that is given a cluster ID now waits
up to 200 ms for silent endpoints at its start.

**Tests.** `TestRecover_FencesRunningNodesThroughASingleLink` and `TestRecover_RoutesNoClientToLostNodes` in the simulation, and `TestRecover_FencesRemovedNodeThatKnowsNoRunningNode` and
`TestPlanFromSurvey_RefusesLostNodesOfFormatVersion1UnlessConfirmed` in `internal/backup`.

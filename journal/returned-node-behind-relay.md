---
kind: bug
area: fleet
status: current
---
# A dead node that returns behind a relay stays dead

An independent check by a model let one of six nodes be replaced, and started it again with its link to the controller cut. Another node then failed, and all shards stayed a replica short.

**Cause.** The node's removed replicas still list themselves as voters and have no leader, so [`isIsolated`](relayed-node-not-replaced.md) fails each relayed poll. The controller therefore never erases them.

**Fix.** The relayed poll counts if the topology places none of the node's replicas on it, and every other active node that the controller reaches can relay to it. Merely ignoring those replicas would also make a really isolated node active,
and its learners could block a repair. The node stays dead if the controller is the preferred leader of most of its shards, because it would be replaced again, or with fewer than three replicas, because its comparisons would need the controller.

**Why it is safe.** The planner only gets a status that it would get over a direct link. No rule of membership or erasure changes.

**Cost.** Each poll of such a node makes a call through every other node. The evidence is from client ports, as that of a direct poll is. Like an empty node behind a cut link, the node may then be chosen for a shard whose comparison it cannot complete while another voter is down.

**Wrong guess.** The first test returned a former voter of the metadata group. The controller then changed within two seconds, probably through the fence of its comparison, and the new one reached the node directly.

**Tests.** `TestDeadNode_ReturnsOnceOnlyItsLinkToTheControllerIsCut` and `TestCanRejoinWithout_RequiresRemovedReplicasWithOtherLeaders`.

---
kind: bug
area: fleet
status: current
---
# The limit of replicas per node counted dead nodes

**Found by** an independent check by a model, on real processes of 504bdeb.

**How it showed.** With 6,000 shards of one replica, two running nodes and a dead one, `node drain` was accepted, and left one node for all replicas.

**Cause.** The drain and `set-replicas` divided by the nodes that are not draining, but a dead node gets no replicas either.

**Fix.** Both divide by the active nodes. The drain of a node that is down is still never refused, so no repair is delayed.

**Test.** `TestCheckDrain_RefusesTooManyReplicasPerNodeUnlessTheNodeIsDown` now has a dead node.

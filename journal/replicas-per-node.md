---
kind: bug
area: fleet
status: current
---
# `init` accepted a cluster that could not serve

**Found by** an independent check by a model. Three idle nodes with two workers each never became healthy with 20,000 replicas per node. With 5,000 they took 3 s.

**Cause.** A worker visits every replica at each tick, and only the shard count had a limit.

**Fix.** `init`, and a `set-replicas` that raises the count, refuse more than 5,000 replicas per node on average. A limit per worker was rejected, because an empty node does not report its worker count.

**Cost.** Nodes with many workers could probably serve more. `restore` and `node remove` are not limited, because a refusal there could block a recovery.

**Test.** `TestInitialize_RefusesTooManyReplicasPerNode`.

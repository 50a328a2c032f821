---
kind: bug
area: recovery
status: current
---
# A recovery dropped a pending replica count

**Found by** an independent check by a model. `set-replicas 5` was accepted by a cluster with three replicas, and the metadata group lost its majority during the copies.
After `recover`, every shard kept three voters, `status --check` said "5 replicas each: healthy", and a repeated `set-replicas 5` changed nothing.

**Cause.** Pending moves are only in the metadata group's plan, and a recovered group starts from the topology. It computed the moves again only if a node was
draining or dead. `set-replicas` returned early for an unchanged count, and `status` compared the voters only with the placement.

**Fix.** A recovered group always computes the moves, which also covers a pending `node add`. `set-replicas` does so whenever a shard would not reach the count, which
repairs a cluster that an earlier release has left like that. `status` lists a data shard with fewer live voters than the replica count as short of replicas.

**Cost.** `status --check` fails from a `set-replicas` that raises the count until its copies have ended.

**Test.** `TestRecover_KeepsAPendingReplicaCount` in the simulation.

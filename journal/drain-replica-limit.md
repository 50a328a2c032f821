---
kind: bug
area: fleet
status: current
---
# A drain skipped the limit of replicas per node

**Found by** an independent check by a model, as a lead. It was not shown on real processes.

**How it showed.** `checkDrain` accepted the drain of one of four running nodes with 5,001 shards of three replicas, although [`init` refuses](replicas-per-node.md) the resulting cluster.

**Cause.** Every drain was exempt, so that no refusal could block a repair. That reason applies only to nodes that do not serve.

**Fix.** A drain that names a serving node has the limit too. To exceed it deliberately, stop the node first.

**Cost.** A cluster that is already above the limit must gain enough nodes before a running one can leave.

**Test.** `TestCheckDrain_RefusesTooManyReplicasPerNodeUnlessTheNodeIsDown`.

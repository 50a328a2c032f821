---
kind: bug
area: recovery
status: current
---
# The plan of many recovered shards exceeded a record

**Found by** an independent check by a model, from the code. It was not run on real processes.

**How it would show.** After a recovery of about 15,000 shards or more, the replacement of a disk stops the controller, because it cannot store its plan.

**Cause.** The plan is one record of at most 1 MiB, and lists every shard's valid replicas once a store was replaced. A recovery makes each ID and version nine bytes long instead of one.

**Fix.** A plan that does not fit is compressed. A smaller one keeps its encoding, so earlier releases read every plan that they could have stored. They fail to decode any other, and then do nothing.

**Test.** `TestStorePlan_HoldsTheRevocationsOfTheMostShardsAfterARecovery`.

---
kind: bug
area: recovery
status: current
---
# Nine empty starts of one node blocked `recover`

**Found by** independent checks by models, with two more procedures that did not end with a serving cluster.

**Cause.** A node lists at most eight former stores, and the controller dropped one only while every shard had a leader. At the bound it adopted no
further store, and `recover` waited for that adoption, so it recovered no shard.

**Fix.** At the bound the controller also drops the fenced stores, which never serve again. `recover` fences before the adoption if a list is full.
It would fence the same stores directly afterwards. Dropping those that no known membership names was rejected: without a surviving replica no
membership is known, and the dropped store could be the only copy.

**Cost.** In that case, a `recover` that fails later has already fenced the stores.

**Test.** `TestRecover_ServesAfterMoreEmptyStartsThanANodeHasFormerStores`.

## The other two

- After a `recover` whose fence a metadata leader of `9b471f3` had applied, no upgraded node restarted. No node of that release runs beside this one,
  and `992f56b7` records the fence in full.
- A pod with a new local volume was not rebuilt, although the page for Kubernetes promised that. Such a provisioner mounts another directory for each
  claim, which in a container is also the only sign of a disk that the host has not mounted. The guard therefore stays, and the page has the step
  `node replace`.

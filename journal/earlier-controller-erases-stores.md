---
kind: bug
area: recovery
status: current
---
# A rebuilt node of an earlier release erased the kept stores

**Found by** an independent check by a model, on real processes.

**How it showed.** Four lost nodes returned with 651ab25, and three were kept for an acknowledged credit. The fourth had no such write and was rebuilt. It became the metadata leader, and its controller erased the other three.

**Cause.** Only this release compares a fenced store, and only its nodes refuse an erasure without a comparison.

**First fix.** A fenced store of 651ab25 is kept until its node is upgraded. Further checks by a model found three other ways for such a node to become the controller: it starts empty, it runs as damaged
during `recover`, or a survivor returns to that release. Each ended with no kept store, and a balance of 10 instead of 61.

**Wrong guess.** We concluded that no version could exclude the old controller, because the cluster's format version rises only when all nodes support it. But the plan has a version of its own,
and every release since 1.0.0 does nothing with a plan above version 1.

**Fix.** A plan in which a node has a lost store has version 2, from the write that adds the fence. The controller returns to version 1 once every such node serves again or is removed, so a
cluster that was once recovered still upgrades and rolls back as before. `status` and the commands name a metadata leader that refuses the plan.
`recover` refuses a survivor of 504bdeb too, which would store version 1.

| Option | Result |
|---|---|
| Adopt a node of an earlier release only while no store is kept | Rejected: it misses a rollback, and a metadata voter that was down during `recover` |
| Give a lost store another recorded location, so that the old controller waits for `node replace` | Rejected: the releases of formats 1 to 3 know no locations |
| Keep the metadata leadership away from old nodes | Rejected: the old node's own code decides when it campaigns |
| Raise the plan's version | Chosen |

**Safety.** A controller acts only on a plan that it has read after its polls. So it never sees a fenced store together with a plan from before the fence, unless it leads the lost metadata group.
No election, membership or stored record changes.

**Limit.** A recovery by an earlier release is protected only once a controller of this release has run. A directory that was moved aside is not protected after its node has been rebuilt.

**Cost.** While an earlier release leads the metadata group in that period, nothing is repaired or moved. That includes 504bdeb. Shards keep serving, and an upgrade of that node ends it.
At first version 2 lasted while any node was down. A check by a model showed that a rollback then stopped the controller although no node was lost any more.

**Tests.** `TestExternalRecover_StopsTheControllerOfAnEarlierRelease` with the binary of 651ab25, `TestPlanner_KeepsTheLostStoreFormatUntilEveryLostNodeServes`, and the mutations
`fence_readable_by_earlier_controller` and `lost_node_of_earlier_release_rebuilt`.

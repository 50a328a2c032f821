# A rebuilt node of an earlier release erased the kept stores

**Found by** an independent check by a model, on real processes.

**How it showed.** Four lost nodes returned with 651ab25, and three were kept for an acknowledged credit. The fourth had no such write and was rebuilt. It became the metadata leader, and its controller erased the other three.

**Cause.** Only this release compares a fenced store, and only its nodes refuse an erasure without a comparison.

**Fix.** A fenced store of 651ab25 is kept until its node is upgraded, as those of older releases already were. In the reported case all four stores stay, and a repeated `recover` after the upgrade restores the credit.

**What remains.** A node of 651ab25 that starts empty, or a survivor that returns to that release, still erases them, which is a known issue. Both releases report format version 4, so the controller cannot exclude it.
A new format version would not help either: it is raised only once every node supports it, and the lost nodes do not.

**Cost.** A lost node of 651ab25 is rebuilt only after its upgrade.

**Tests.** `TestCheckFencedWrites_KeepsTheLastIntactReplicaAndAStoreOfAnEarlierRelease` and the mutation `lost_node_of_earlier_release_rebuilt`.

---
kind: bug
area: identity
status: current
---
# A rebuild erased the `log/` or `tables/` volume of another cluster

**Found by** an independent check by a model, on real processes.

**How it showed.** Two nodes of each of two clusters exchanged their `log/` volumes for 15 s. All four reported `damaged`. The cluster that still had a majority rebuilt its nodes, which erased the other's volumes. An acknowledged write was lost.

**Cause.** Only the opening of a store read the [labels](subdirectory-of-another-store.md). `EraseStore` and a start with a `discard` marker cleared both subdirectories. So did a failed join, if a volume was mounted after the start.

**Fix.**

- `EraseStore` refuses a label other than those of the node's own stores, and removes those before it writes the marker.
- So with a marker, any label but the identity's belongs to another store. A start then deletes nothing, and reports `damaged`. A store that is being created has no label yet.
- A join checks again that both subdirectories are empty.

Each rule only refuses a deletion, on a node that is not serving. Every earlier release deletes the labels with the store, so its rebuild leaves no outdated one.

**Rejected.** A cluster ID in the label does not help a node without an identity.

**Cost.** A node with another store's volume waits for an operator. At first, so did [some with their own](own-volume-blocks-rebuild.md).

**Limit.** A volume that only earlier releases have used has no label, and [was still erased](unlabeled-volume-erased.md).

**Tests.** `TestRebuild_KeepsTheSubdirectoryOfAnotherCluster`, with one mutation for each of its four cases, and `TestRebuild_ErasesItsOwnSubdirectoriesWithoutAnIdentity`.

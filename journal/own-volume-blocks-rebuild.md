---
kind: bug
area: identity
status: current
---
# A node was not rebuilt beside its own volume

**Found by** an independent check by a model, on real processes. The [refusal to erase another store's volume](rebuild-erases-other-volume.md) caused it, and no release has it.

**How it showed.** A node stayed `damaged` with a new system disk beside its old `log/` and `tables/`, or with the `log/` of its store before a rebuild.

**Cause.** The node decided alone whose label it had, from an `identity` or `topology` that was missing or named the next store.

**Fix.** `EraseStoreRequest` lists the node's current and former stores, and the node accepts their labels. It no longer accepts those of other nodes if its identity is unreadable.

**What remains.** The first version of the test assumed that the topology lists every former store. It drops one that no shard needs when it adopts a further one, and the controller of an earlier release lists none.
The node then waits until an operator empties the volume. `node replace` [fails](replace-succeeds-before-rebuild.md) meanwhile.
With an earlier controller, that includes a node that has lost only its `identity`, which 504bdeb rebuilt. `test/repro/earlier_controller_cannot_rebuild.py` shows that regression.

**Test.** `TestRebuild_ErasesTheSubdirectoriesOfTheNodesOwnStores`.

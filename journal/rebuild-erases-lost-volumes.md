---
kind: bug
area: recovery
status: current
---
# A rebuild erased the volumes of a lost store

**Found by** an independent check by a model, on real processes, in three of three runs.

**How it showed.** After `recover`, an empty node replaced a lost one. The lost store's `log/` and `tables/` volumes were later attached to that node, without the rest of their data directory. The controller erased them within 20 s, with the only copy of an acknowledged write.

**Cause.** [An earlier fix](own-volume-blocks-rebuild.md) let a rebuild erase the volumes of all former stores of the node. Those include lost stores, but the controller compares only the store that the node reports, which was the replacement.

**Fix.** The request omits the lost stores that `recover` has not discarded. The node then refuses the erasure, as for any other store's volume.

**Cost.** Such a node stays `damaged` until an operator exchanges or empties the volumes. The controller of release `a6236d2` still erases them.

**Test.** `TestRebuild_KeepsTheSubdirectoriesOfALostStore`, with the mutation `subdirectory_of_lost_store_erased`.

---
kind: bug
area: formats
status: current
---
# An empty node of an older release joined after the format version was reserved

**Found by** an independent check by a model, which replaced a node between the two steps that raise the format version.

**How it showed.** The node joined, and stayed `catching up` without a replica, as a learner of every shard. `status` gave no reason.

**Cause.** The controller compared the node's release with the active format version, but snapshots have the reserved one.

**Fix.** `CheckIdentity` refuses an empty node whose release is below the reserved version, so `status` lists it as `unreachable` with the reason, and `node add` refuses it.
Refusing every such node was rejected: one that returned to the older release with its store before it stored the reservation still serves.

**Cost.** None. Such a node could never install a snapshot.

**Test.** `TestPlanner_AdoptsNoEmptyNodeBelowReservedFormatVersion`. Without the fix the node joins.

**A later failure was the script's.** It took the first write of the topology for the reservation, but that write can now record a location. The node then fails before the reservation, and `status` shows it as `empty`
with the advice to run `node replace`, because its release reports no location.

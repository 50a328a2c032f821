---
kind: bug
area: security
status: current
---
# A damaged node did not learn a revocation

**Found by** an independent check by a model.

**How it showed.** A node that stayed `damaged` served `/debug/pprof/` to a revoked administrator 30 s after `cert revoke`.

**Cause.** The list comes with the topology, which only an open store takes. A damaged node had fetched it once, at its start.

**Fix.** It repeats that fetch every 2 s while it is damaged.

**Options.** The controller could send the topology to such nodes. But a fenced store may no longer be in the topology, and a damaged node has no place to record the version that it has.

**Cost.** Up to one call to each node every 2 s, per damaged node. `cert revoke` still names such a node as unconfirmed.

**Test.** `TestRevoke_ReachesADamagedNode`.

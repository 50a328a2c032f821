---
kind: bug
area: fleet
status: current
---
# `node add` succeeded before a new disk was adopted

**Found by** an independent check by a model of [the earlier fix](fleet-commands-succeed-early.md). A drained node was down for longer than `--replacement-delay`, and started with an empty directory. `node add` exited with 0 while it was `dead` and empty.

**Cause.** The command made the node active, which ended its wait. The controller then marked the node dead for its earlier downtime, which canceled its moves.

**Fix.** The command also waits until the topology has the store that the node reports.

**Cost.** The command takes as long as the adoption.

**Test.** `TestAdd_WaitsForTheNewStoreOfADrainedNode` checks that wait. The race with the controller was rerun only on real processes.

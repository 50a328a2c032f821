---
kind: bug
area: fleet
status: current
---
# `node replace` succeeded although the node was not rebuilt

**Found by** an independent check by a model, on real processes.

**How it showed.** A node's `log/` had the label of an unknown store, so the node refused its erasure and stayed `damaged`. `node replace` exited with 0.

**Cause.** The command waited only until the topology had the directory's location. The erasure and the join follow later, and the node can refuse either.

**Fix.** The command waits until the node is active with the store that the topology names. After `--timeout` it fails with the node's problem and the conditions of a rebuild. That covers every cause, where a test for the label would cover one.

**Wrong guess.** The first version also took a successful `Join` for a rebuild. A damaged node answers that it has joined, so under a controller that records no location the command still exited with 0, as a second check by a model showed.
Only an empty node now gets that call, and only the node's status ends the wait.

**Cost.** The command takes a few seconds longer. It fails if the check before the erasure of a large lost store outlasts `--timeout`, although the rebuild continues.

**Test.** `TestAcceptReplacement_SucceedsOnlyOnceTheNodeHasANewStore`.

# `node replace` succeeded although the node was not rebuilt

**Found by** an independent check by a model, on real processes.

**How it showed.** A node's `log/` had the label of an unknown store, so the node refused its erasure and stayed `damaged`. `node replace` exited with 0.

**Cause.** The command waited only until the topology had the directory's location. The erasure and the join follow later, and the node can refuse either.

**Fix.** The command waits until the node is active with the store that the topology names. After `--timeout` it fails with the node's problem and the conditions of a rebuild. That covers every cause, where a test for the label would cover one.

**Cost.** The command takes a few seconds longer. It fails if the check before the erasure of a large lost store outlasts `--timeout`, although the rebuild continues.

**Test.** `TestAcceptReplacement_SucceedsOnlyOnceTheNodeHasANewStore`.

---
kind: bug
area: fleet
status: current
---
# `node drain` and `node add` succeeded without their effect

**Found by** an independent check by a model. A drain exited with 0 and left all 33 replicas on its node, after their destination had become `dead`. `node add` exited with 0 for an empty directory at a dead node's address, which only `node replace` accepts.

**Cause.** Both commands waited only until the plan had no moves. It has none while too few nodes are active, and none for a dead node.

**Fix.** After the moves, `drain` fails unless its nodes are still draining and have no replica. Before them, `add` waits until its nodes are no longer `dead`, and fails for a directory that needs `node replace`.
Refusing the call in the controller was rejected, because the same call cancels the drains of other nodes.

**Cost.** Each command polls the nodes once more.

**Test.** `TestDrain_FailsUntilADeadNodeIsAddedAgain`.

# A dead node that returns behind a relay stays dead

This bug is open. An independent check by a model let one of six nodes be replaced, and started it again with its link to the controller cut. Another node then failed, and all shards stayed a replica short.

**Cause.** The node's removed replicas still list themselves as voters and have no leader, so [`isIsolated`](relayed-node-not-replaced.md) fails each relayed poll. The controller therefore never erases them.

**Why it is not fixed.** No fix was built. Ignoring or erasing those replicas would also make a really isolated node active. It would get learners that never catch up, and never count as down again because it has no voter, which can block a repair that works today.
A fix needs the node to report its peer connections, and a rule that keeps a node from alternating between dead and active when the cut link leads to most of its leaders.

**Test.** `test/repro/returned_node_behind_relay_stays_dead.py` is an expected failure.

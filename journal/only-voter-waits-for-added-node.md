---
kind: bug
area: consensus
status: current
---
# A cluster of one node waits for a node that has never voted

**Found by** an independent check by a model, on real processes. The first added node failed before it had a replica, and node 1 restarted. All shards stopped, and `node remove` failed. `trust-disks` ended the wait.

**Cause.** This is a cost of [the fix for old disks of only voters](old-only-voter-beside-outdated-nodes.md). Node 1 cannot tell its disk from a copy that was made before the added node became a voter. It is the only voter of the metadata group too, so only the added node can answer that.

**Not fixed.** With such a copy, node 1 has the same disk and receives the same messages. Serving would then give wrong answers, which is worse than the wait.

**Test.** `test/repro/only_voter_waits_for_added_node.py` is an expected failure.

---
kind: bug
area: fleet
status: current
---
# The restoration of copysets panicked without an active node

An independent check by a model found this by fuzzing `RestoreCopysets`. It was not seen in a running cluster, and no release has that function.

If all nodes of a recorded copyset had been removed, its shards were assigned an empty set of nodes. Only active nodes refill a shard, so without one the choice of its leader indexed an empty slice.
The function now returns the result of `Rebalance` at once if fewer nodes are active than a shard has replicas. It discarded the restored placement in that case anyway, so the fix costs nothing.

`TestRestoreCopysets_EqualsRebalanceWithTooFewActiveNodes` panics without the fix. 30,000 random sequences of added, dead, draining and removed nodes found no other panic.

---
kind: bug
area: space
status: current
---
# After a full disk, a node panicked at every start

Seed 260135 of the random fault simulation found this. A node panicked in `setMembership` while it opened its store. The code is the same in the release of format 4. It was not reproduced with real processes.

## Cause

A compaction that fails for lack of space marks every registered shard for a rewrite, and a node registers all shards, including those that it has never stored. The rewrite of such a shard
wrote a state key with an empty applied state. The next start took that for a replica without a membership. A cluster in which every node has every shard is not affected.

## Fix

A rewrite ends at once if the shard has no state. `readState` also treats an empty state as none, so that an affected store opens again. The state of a replica or a tombstone has a replica ID and is never empty,
and a log without a state is still reported as damage. The fix costs nothing.

## Tests

`TestRewrite_StoresNothingForAShardThatWasNeverStored` and `TestLoadState_IgnoresTheEmptyStateOfAnEarlierRelease` each fail without their half of the fix.

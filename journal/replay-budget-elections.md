---
kind: bug
area: storage
status: current
---
# Elections and membership changes exceeded the replay budget

**Found by** seed 250016 of the simulation, which exceeded a budget of 512 KiB by 5%, and by the flush lag test. Without its allowance of two blocks per term and membership, that test failed with 5 of 32 values of `REPLAY_SEED`, by up to 98 KB.

I had presumed that restarts miscount the log. A trace of every frame, with the headroom and the moved files, showed three other causes.

| Cause | Fix | Test |
|---|---|---|
| A full replica took up to 128 entries of any size at each new term. In seed 250016, some 40 elections grew the moved files of one held shard to 469 KB, although it is full at 218 KB. That throttled the node's other shards too | It takes committed entries for a term's start only up to half of the budget | `TestElections_LetNoFullReplicaTakeTheReplayBudget`, `TestFullReplica_TakesTheEntriesThatANewLeaderNeedsForReads` |
| Nothing throttled a leader's membership changes. Each writes four frames, and a rebuild makes three changes per shard | A leader whose log is throttled refuses a change while it has a successor | `TestChangeMembership_PassesToASuccessorWhileTheLeadersLogHasNoRoom` |
| The room for frames that cannot be refused was a quarter of a segment, here four blocks. Elections of 16 shards took about 12 | A margin of 16 blocks, whatever the segment size | `TestGetRoom_LeavesBlocksForTheEntriesThatStartTerms` |

With the first two fixes, 12 schedules of seed 250016 stayed 49 KB below the budget, but 4 of 60 of the flush lag test still failed. With all three, none of 100 failed, and no frame came within 28 KB of the budget. The test has no allowance any more.

**Why the refusals are safe.** A dropped append is a lost message to Raft. A refused change has not been proposed, and the controller repeats it. Either the throttling ends, or the leader hands over after 3 s. A leader without a successor, such as a sole voter, refuses nothing, so a node that cannot flush can still be drained.

**Rejected.** Moving entries whenever a flush lag has exhausted the reserve was not needed with the margin, and copies a dense log. Keeping two segments free of unflushed data would let a move remove any amount of padding, but costs up to a quarter of the budget.

**Cost.** A change can wait 3 s for a handover. A replica that holds half of the budget and lacks entries does not complete a new leader's majority, so that shard serves no linearizable read until another voter returns or the flush succeeds. Before, that began when the whole budget was used. The age limit is 64 KiB lower.

**What remains.** The margin is finite: about 2,000 frames with the defaults, and 20 with segments of 64 KiB. More elections than that, on a node that can neither flush nor move, exceed the budget, as `docs/log-format.md` states.

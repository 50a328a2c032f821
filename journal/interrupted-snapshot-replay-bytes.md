---
kind: bug
area: storage
status: current
---
# `replay_bytes` after an interrupted snapshot

**Found by** seed 822090 of the simulation, at `a55c8b4`. Release `a6236d2` has the same bug.

**How it showed.** `replay_bytes` was 806,962 with a budget of 524,288, 14 ms after a node had opened its store. No answer was wrong.

**Cause.** The node had crashed after it ingested a snapshot at index 286, and before it reset that shard's log, which held the flushed entries 151 to 173. The start finds the tables ahead of the log and queues the reset.
It sets a flushed index only for a log that it keeps. So until the reset is durable, the old entries count as unflushed and pin the retained segments. A trace showed them in segment 14, and the unflushed entries of all other shards in segments 23 to 27.
By reading, the start after an interrupted erasure or replacement of a replica has the same gap.

I had guessed that a stale moved file was counted. There was none.

**Effect.** The gauge is too high, but the replay does not grow, because it skips that shard. Until the start's first frames are durable, the node is throttled and can copy the obsolete entries to moved files.
With log writes stalled to extend that interval, 60 of 60 schedules showed the excess and the throttling, and none exceeded the retention budget. Each then had a torn power loss during the moves, and passed all checks.
By reading, the pinned segments also cannot be dropped for the reset itself, so a log without a spare on a full disk would wait for free space. That was not reproduced.

**Fix.** The start sets the flushed index of such a log to its stored commit index, but not above the index of the tables, because a log that starts after them counts as corrupt. For an erased replica it sets the commit index.

**Test.** `TestStart_AfterAnInterruptedSnapshotReplaysNoReplacedEntries` exceeded the budget with 60 of 60 schedules before, and with none of 100 afterwards. The seed is in `fixedSeeds`.

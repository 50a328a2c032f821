---
kind: bug
area: damage
status: current
---
# The replay budget after a start with an unreadable state

**Found by** the simulation, in 8 of 20,000 seeds: 50442, 52046, 58755, 60421, 60787, 61780, 62979 and 65254. An independent check by a model noted that they were missing from `fixedSeeds`.

**How it showed.** Just after a start at which a shard's state key was damaged, `replay_bytes` was up to 934,376 with a budget of 524,288. No answer was wrong.

**Cause.** Without the state key, the flushed index is unknown. `AssumeFlushed` then releases the entries that are too old to be unflushed, but only up to the stored commit index, because a repair cannot bring back a later one.
The commit index was stored only with the next append, and an idle shard has none. So its last entry, which had been flushed long before, pinned its segment and all later ones of the retained log.

Three of the seeds still failed at the commit before the fix, each with the idle metadata shard. As an experiment, `AssumeFlushed` ignored the commit index, which is unsafe but keeps the schedule. All three then passed.

**Fix.** A flush appends the commit index to the log, and waits for it with the entries. So the stored commit index is never below the flushed index. Moving the entry aside during the start was rejected, because that needs free space.

**Cost.** One record without entries per flush. It shares the frame of other appends, and on an otherwise idle node it takes one sync. A shard that an earlier release has flushed keeps its old commit index until its next append.

**Test.** `TestStart_WithUnreadableStateOfAnIdleShardStaysWithinReplayBudget` failed with 4 of 4 schedules before, with up to 2.4 MB. The eight seeds are in `fixedSeeds`, although each commit changes their schedules.

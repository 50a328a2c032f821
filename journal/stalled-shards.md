---
kind: bug
area: overload
status: current
---
# Several stalled shards throttled their worker

**Found by** an independent check by a model. With three shards whose flushes failed, each small write to a fourth waited for a flush of its own.

**Cause.** Each shard could take half of its worker's memtable budget, so two filled it. The worker's flush trigger was a fixed three quarters of that budget, so above it every healthy shard flushed after every write.

**Fix.** A replica is stalled once its flush has failed or outlasted its job. Stalled replicas share half of the budgets. The triggers of the worker and of a shard refer to the remainder, so a further shard that stalls holds about a sixth of it.

**Rejected.** The shared limit alone: a stall shows only at a flush, so six shards at their fixed trigger would have filled the budget by then.

**Cost.** When a disk is so slow that several tables take over 500 ms each, their shards are throttled at half of the budget instead of all of it, and the others write smaller tables. Memory is finite, so dozens of large stalled shards still leave little.

**Test.** `TestFaultyFlushes_OfSeveralShardsThrottleNoOtherShardOfTheirWorker` stalls or fails six shards. Before the fix, 200 small puts to a seventh took 199 and 31 flushes. On a real process with three failing shards they now take none.

## Nine failing shards stopped the node

**Found by** a second check: nine failing shards of 16 stopped a node, with 11 MiB of a replay budget of 64 MiB.

**Cause.** The log took more than eight old shards for a lag of all flushes, and throttled instead of moving their entries.

**Fix.** A shard whose last flush *failed* does not count, because slower appends do not help it. Its entries take the existing path of a move, so no rule of truncation changes. I had first rejected this for all stalled shards, since a slow disk should not also copy the log. Slow shards therefore still count, and nine blocked flushes still throttle a node.

**Cost.** When all flushes fail, the log copies their entries once. On a full disk that move fails or replaces a segment, as it did for eight shards.

**Tests.** `TestFailedFlushes_OfNineShardsStopNoOtherShard` and `TestRecordFlushFailure_EndsTheLagAndKeepsTheEntries`. The check's script now completes its 3,000 puts on a real process.

## Nine hanging flushes stopped the node

A script delayed nine syncs with strace. Another shard then stopped after 82 of 512 puts, and with eight it took all.

**Cause.** The ninth flush got no overdue slot, so its job never ended. Nine old shards also counted as a lag of all flushes.

**Fix.** The slots are deleted: a replica has one flush at a time, which is the bound. An overdue flush counts as failed for the log once any later table of the node has been written within 500 ms, because the disk is then not slow for all.

**Rejected.** Counting every overdue flush as failed, for the reason above. Releasing the slots at a later timely table: nine hanging flushes in a row would still block the job that could write one.

**Cost.** A job still waits 500 ms for each hanging table, once. On a disk whose tables all hang, each replica can leave a thread and a descriptor waiting, instead of eight per worker.

**Test.** `TestHangingFlushes_OfManyShardsStopNoOtherShard` replaces the script, which named the staged files and so cannot know their salts.

## One stalled shard stopped the node in an extended segment

**Found by** `TestFaultyFlush_OfOneShardStopsNoOtherShardOfItsWorker`, which failed with 11 of 24 schedules once the age limit was 64 KiB lower.

**Cause.** A large entry extends its file, which is then reused at up to twice the segment size. A move was due by the age at the next rollover, computed with the configured size. So the room could end before the move was due, and the throttled log did not reach that rollover.

**Fix.** That age uses the file's capacity. None of 40 schedules fails. **Test.** `TestGetRoom_ReturnsWithAMoveWhileAnExtendedSegmentIsActive`.

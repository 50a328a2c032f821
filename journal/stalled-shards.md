# Several stalled shards throttled their worker

**Found by** an independent check by a model. With three shards whose flushes failed, each small write to a fourth waited for a flush of its own.

**Cause.** Each shard could take half of its worker's memtable budget, so two filled it. The worker's flush trigger was a fixed three quarters of that budget, so above it every healthy shard flushed after every write.

**Fix.** A replica is stalled once its flush has failed or outlasted its job. Stalled replicas share half of the budgets. The triggers of the worker and of a shard refer to the remainder, so a further shard that stalls holds about a sixth of it.

**Rejected.** The shared limit alone: a stall shows only at a flush, so six shards at their fixed trigger would have filled the budget by then.

**Cost.** When a disk is so slow that several tables take over 500 ms each, their shards are throttled at half of the budget instead of all of it, and the others write smaller tables. Memory is finite, so dozens of large stalled shards still leave little.

**Test.** `TestFaultyFlushes_OfSeveralShardsThrottleNoOtherShardOfTheirWorker` stalls or fails six shards. Before the fix, 200 small puts to a seventh took 199 and 31 flushes. On a real process with three failing shards they now take none.

**Open.** A second check found that nine failing shards of 16 still stop a node, with 11 MiB of a replay budget of 64 MiB. The log takes more than eight old shards for a lag of all flushes, and throttles instead of moving their entries.
Leaving stalled shards out of that count was not built: on a slow or full disk all shards are stalled, and the log would copy their entries when the disk can least afford it. `test/repro/nine_stalled_shards_stop_node.py` shows it.

---
kind: bug
area: feed
status: current
---
# A job of small erasures stopped all cuts

**Found by** an independent check by a model. In two shards with 300,000 holds each, 32 threads erased partitions of one record. The feed had no cut in 30 s.

**Causes.** Each erasure read all timers of its shard. And a cut waited for all 16 listed erasures, which run in sequence, but for 400 ms at most. The second cause alone stops cuts with syncs of up to 30 ms.

| Option for the timers | Outcome |
|---|---|
| Delete those of the deleted records by their deadlines | A write that reads nothing leaves the timer of the hold that it replaces. Its key would stay on the disks until that deadline |
| An index of timers by partition, or a read in every write | Work on the path of payments |
| One scan for all listed erasures | A cut still waits for it |
| **A marker, and one scan for all markers after the erasures have ended** | Chosen. It runs at most every 10 s, in steps of 1 MiB, and checks each timer of those partitions against its record |

The marker is a timer with the time 0, so flushes, snapshots, backups and splits needed no change. Its deletion starts a purge. Below format version 6 an erasure scans the timers as before, because a leader of `992f56b7` would delete a marker without a scan.

A cut cannot pass an erasure that is only listed, because the feed has already announced it. So a shard lists two erasures instead of 16, beside those that wait for a transaction. That costs no throughput, because they ran in sequence.

| One run each of the check's script, on a busy host | Before | After |
|---|---|---|
| Cuts in 30 s | 0 | 28 |
| Erasures applied | 587 of 625 | 7,706 of 7,706 |
| Slowest transfer, ms | 457 | 74 |

**What still grows with other records.** An erasure reads the keys of its slot, which is 1/65,535 of the cluster, because any text can precede a partition key. A single erasure still causes one scan of the timers, but no request and no cut waits for its end.

**Cost.** The keys of erased holds stay in the timers until that scan. If a purge round begins in between, the next one rewrites the shard again. An erase request that waits for its turn has no fence yet, and is dropped if its caller leaves.

**Tests.** `TestFeed_HasCutsWhileAJobErasesSmallPartitions` replaces the script, and had no cut for 16 s without the fix. `TestErasure_EndsWithoutReadingTheTimersOfItsShard` and the `TestTimerCleanup_` tests cover the timers.

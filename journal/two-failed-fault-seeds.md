---
kind: check
area: testing
status: current
---
# Two failures in 2,500 fresh fault seeds

`TestSimulation_KeepsPromisesUnderRandomFaults` ran with seeds 9500001 to 9500500 on `5cf1a9b2`, and 9500501 to 9502500 on `dc2f3523`. No seed had a
loss or a wrong answer. Two failed, and neither is fixed.

| Seed | Failure | Cause |
|---|---|---|
| 9501772 | No audit ran | The schedule holds one replica's flushes for the whole run. That was the shard's only replica, with 8 KiB of memtable, so the shard was rightly throttled from 0.6 s on, and all three callers kept repeating one write. The test requires an audit even then |
| 9501593 | A follower was not ready after 2 minutes of load | It kept installing snapshots, and was 1,745 entries behind at the end. The seed has a snapshot rate of 128 KiB/s, 512 KiB of retained log, and 290 entries/s with values of up to 5,000 bytes. Presumably the log moves on during each snapshot; that was not traced |

**Wrong guess:** that the first was a flush that never starts, after the changes for slow disks.

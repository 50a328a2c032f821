---
kind: bug
area: time
status: current
---
# A record returned after a stale read had found it expired

**Found by** the author of the fix for idle shards, who left it as a known issue.

**How it showed.** A stale read answered 404 for an expired record. All nodes then started with clocks an hour earlier, and a linearizable read returned the record.

**Cause.** Stale gets and scans expired records by the replica's clock. An idle shard logs its time about once per second, and a start knows only the logged time.

**Fix.** Every read reports an expiry only once the log has it. A follower redirects a stale read that finds a record due to expire, as it does a follower read, and the leader logs the time first.

| Rejected option | Reason |
|---|---|
| Return the record until its expiry is logged | It keeps stale reads local, but accepts an expired token, for up to 10 s without a majority |
| Log the time at every expiry | It narrows the window to a commit, and does not close it |

This reverses a [rejection](revived-records.md), because a wrong answer is worse than a wait for an election.

**What cannot be fixed.** A record that nobody has found expired can exist after such a start. The nodes cannot tell how long they ran after their last entry, or were down, so it is like one whose TTL ends during the stop.

**Cost.** Such a read needs the leader and a commit, so it waits during an election. Busy shards log their time with every write.

**Test.** `TestStepBack_RevivesNoRecordThatAStaleReadFoundExpired` covers gets and scans on leaders and followers. `TestReadRecords_NeedsTimeWhenExpiryIsAheadOfShardTime` required the old answer, and now requires the new one.

---
kind: bug
area: overload
status: current
---
# A throttled shard refused reads of expired records

**Found by** an independent check by a model, on five processes of which three had stalled flushes.

**How it showed.** A get of an expired hold, and every scan that covered it, ended as `throttled` for as long as the fault lasted. Other reads were served, and no answer was wrong.

**Cause.** Such a read first commits an entry with the present time, or a later leader could revive the record. It waited for that like a write. A full follower would have refused the entry too.

**Fix.** A throttled leader proposes an entry without effects for its reads, and a full follower takes it. Three bounds keep that within the budgets: one such entry is in flight and one starts per tick,
the log must have room, and the shard's unflushed log must be below 150% of its limit, where 125% is full. Answering from the unlogged clock was rejected as unsafe. Only reads use this reserve, so that the expiry of unread records cannot exhaust it.

**Cost.** During throttling such a read waits for up to two ticks, and the shard logs at most 20 small entries per second. The format is unchanged. A full follower of an earlier release refuses the entry, as before.

**What remains.** These reads still wait if the whole log has no room, or if a majority is so full that it has refused a write in flight.

**Test.** `TestThrottledShard_ServesReadsOfExpiredRecords` makes all replicas full, and checks gets, follower reads, scans and the number of entries. It fails without the leader's change, and also without the follower's.

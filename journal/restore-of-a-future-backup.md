---
kind: bug
area: backup
status: current
---
# Two restores of a backup with a future date reused versions

**Found by** an independent check by a model, as a lead from reading. A unit test confirmed it.

**How it showed.** A backup was dated an hour ahead of the clock that restored it. Two restores, a minute apart, got the same version gap, so their first writes got equal versions.
A condition on a version from the first cluster would hold for another value in the second.

**Cause.** The [gap](restore.md#the-version-gap) is 2^40 plus the backup's age in microseconds, and a negative age counted as zero.

**Fix.** A negative age counts modulo 2^40, so the gap advances with the restoring clock whatever the backup's date. It falls by 2^40 once in 12.7 days, which separates two restores as well.

| Option | Result |
|---|---|
| Refuse a backup from the future | Rejected: a wrong clock at the backup would block the restore |
| Add the Unix time, as `recover` does | Rejected: each restore of a restored cluster would add it again, and five would pass 2^53 |
| Add a random number | Rejected: a later restore would no longer have higher versions |

**What remains.** The two clusters share no node, so only the clock separates them. Their ranges meet if a shard of the first takes more writes than there are microseconds between the two commands' clock readings.
That needs a first cluster that keeps running, or a clock error that about equals the interval.

**Cost.** None.

**Test.** `TestComputeVersionGap_SeparatesTwoRestoresOfABackupOfAnyAge`.

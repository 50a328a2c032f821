---
kind: bug
area: recovery
status: current
---
# An expired record returned after a recovery

**Found by** an independent check by a model of [the fixed expiry delay](recover-after-replacement-shortens-ttl.md), on real processes. It was a regression of that change.

**How it showed.** The two survivors were down while a lease expired. A linearizable read found it absent, the majority was lost, and after `recover` a read returned the lease. All clocks were equal.

**Cause.** The copy lacked the entry that had logged the expiry, and the delay set the shard's time 10 s before the present.

**Fix.** `recover` reads the copy's records. The lost voters may have reached any expiry time up to 10 s after the survivors' latest clock. The command installs the shard only when the delayed time has passed the last of those, and at most 20 s after its plan.
The wait lies between the copy and the installation, so to the cluster it is a slow copy. It stores nothing, and a repeated command computes it again.

**A gap.** A second independent check by a model stepped the wall clocks forward by 8 s and restarted the survivors, and the lease returned for 3 s. Such a node reports no cluster time, and later continues its earlier steady clock.
Its clock now counts as up to 10 s behind its wall clock (`TestGetClockRange_CoversTheSteadyClockOfANodeWithoutClusterTime`), which can only lengthen the wait.

**Options not built.** A later logged time in the installed state would end TTLs early if the lost clocks were late. A refusal of reads in the nodes would need a new rule on every request path, which earlier releases would ignore.

**Cost.** A shard with a record that expires within 10 s of the recovery is unavailable for up to 20 s longer. It holds an installation slot meanwhile: behind two such shards, one without any TTL served after 22 s instead of 6.5 s. The command reads each shard's file once more.

**Tests.** `TestRecover_RevivesNoRecordWhoseExpiryTheSurvivorsHaveMissed`, with the mutation `recover_revives_expired_record`, and `TestComputeWait_EndsWhenTheDelayedTimeHasPassedTheDueExpiries`.

## What remains

- A repeated `recover` that replaces a serving copy does not wait. It can revive a record if it ends within 20 s of the lost majority's last answer, and the first copy had no due expiry. A build that waits there too failed on real processes: the controller added voters meanwhile, the last index rose from 3 to 28, and the nodes refused the installation. The outdated copy can then take a write, after which the more recent copy cannot be recovered. That loss is worse than a record that returns for seconds. An unconditional wait of 20 s in every first recovery would avoid both, at that cost to every recovery, and was not built.
- Release `651ab25` ignores `Membership.expiry_delays`, and its `stale` reads expire records by its own clock. Such a replica answers that a record is absent up to 10 s before its leader does. That binary cannot be changed, and a cluster must still accept it during an upgrade.

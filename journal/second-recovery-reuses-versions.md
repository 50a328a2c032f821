---
kind: bug
area: recovery
status: current
---
# A second recovery reused record versions

**Found by** an independent check by a model of commit 651ab25.

**How it showed.** `recover` ran on nodes 1 and 2 of five, and a put got version 1099511627787. Both failed, `recover` ran on nodes 3 and 4, and a put of another value got the same version.
A put with the first version as its condition then overwrote the second value.

**Cause.** A recovery from a replica added a constant 2^40 to its counter. Only backups and fenced stores added a time.

**Fix.** Every recovery rounds the counter up to a multiple of 2^40, with at least that margin, and adds the Unix time in microseconds. A shard takes fewer than one write per microsecond,
so a later recovery from a copy in the same multiple starts above all versions since the earlier one.
A [later fix](overlapping-recoveries.md) adds a multiple of 2^40 that depends on the survivors, which separates simultaneous commands.

| Option | Result |
|---|---|
| Raise the counter to the time | Rejected: after an import or a recovery it already exceeds the time |
| Add the time without rounding | Rejected: a copy that lacks more writes than microseconds have passed would start below the earlier recovery, and reach its versions |

**What remains.** The commands share no node, so only the clock separates them. If a clock is wrong, or the multiples differ, the ranges can meet by coincidence: the times, modulo 2^40 microseconds,
must differ by less than the number of writes to the shard.

**Cost.** Versions after a recovery have 16 digits instead of 13, which adds 2 bytes to each new record.

**Tests.** `TestRecover_ReusesNoVersionOfAnEarlierRecoveryOnTheLostNodes` in the simulation, and `TestComputeRecoveredCounter_ExceedsTheVersionsAfterAnEarlierRecovery`.

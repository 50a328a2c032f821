---
kind: bug
area: time
status: current
---
# A recovery shortened TTLs after empty nodes had replaced the lost ones

**Found by** an independent check by a model of [the previous fix](recover-shortens-ttl.md), on real processes.

**How it showed.** Two of a shard's three voters were 8 s behind. Empty nodes with correct clocks took their addresses, and `recover` ran. A TTL of 40 s lasted 32.2 s.

**Cause.** A node kept one clock lead per node ID, so the first sample of the new store replaced that of the lost voter.
Two more lags counted as 0: that of a placeholder, which has no node ID, and any up to 100 ms, which no node stores.

**First fix, since removed.** A node keeps the lowest final lead of each peer's former stores in memory, and its reported lag covers that. `recover` takes the largest reported lag for a placeholder, and at least 100 ms for every voter.
Each change can only raise the expiry delay, and nothing else reads these lags. No file or message changes its format.

With it that TTL lasted 40.3 s. But a new voter had no measurement if it shared no shard with the lost nodes, ran an earlier release, or had restarted since their replacement.
In the last case a TTL of 70 s lasted 62.2 s. Store IDs in the file `clock-leads` would have covered only that case, and changed a released format. Commit a6236d2 has this design.

**Fix.** `recover` measures nothing. It gives every recovered shard with running TTLs an expiry delay of 10 s, the largest difference of two agreeing clocks, until the last of those TTLs has ended.
`NodeStatus.peer_clock_lags_ms` and the leads of former stores are deleted. A restore only keeps the delays of its source, as before.

- No record returns. A read finds a record absent only by a logged time, and logged time stands still until the delayed time has caught up. If the new clocks are late too, the leader logs a rewind, which keeps expired records expired.
- The delay is set, not added, and it ends with the last TTL in the source. So repeated recoveries neither raise nor prolong it, except by the TTLs that started between them.
- The clocks that date sessions and calls are then 10 s ahead of shard time. The limits on both already allow for a delay of 10 s.

**Cost.** All records of a recovered shard expire 10 s late until its longest earlier TTL has ended, also with equal clocks. With tokens of 24 hours, a lease of 1 s lasts 11 s for a day.
If the source is a backup or a lagging replica that lacks the entry of an expiry, the record existed again until 10 s after that expiry, which needed [another fix](recover-revives-expired-record.md).
The `recover` command of an earlier release gets no lags from upgraded nodes, and delays by 100 ms.

**Limit.** A shard's time is never more than 10 s behind cluster time. A lost majority that was further behind the new cluster time is the case of [a drifting clock](drifting-clock-shortens-ttl.md).

**Tests.** `TestTTL_IsNotShortenedByARecoveryWithoutAMeasurementOfTheLostClocks` got 32.1 s of 40 s without the fix. `TestRecover_RevivesNoRecordAndDelaysExpiriesOnlyUntilTheEarlierTTLsEnd` and
`TestComputeExpiryDelays_OfRepeatedRecoveriesEndWithTheLastTTL` check the bounds. The mutations are `recover_ignores_lost_clocks` and `restore_drops_expiry_delays`.

# A recovery shortened TTLs after empty nodes had replaced the lost ones

**Found by** an independent check by a model of [the previous fix](recover-shortens-ttl.md), on real processes.

**How it showed.** Two of a shard's three voters were 8 s behind. Empty nodes with correct clocks took their addresses, and `recover` ran. A TTL of 40 s lasted 32.2 s. It now lasts 40.3 s.

**Cause.** A node kept one clock lead per node ID, so the first sample of the new store replaced that of the lost voter.
Two more lags counted as 0: that of a placeholder, which has no node ID, and any up to 100 ms, which no node stores.

**Fix.** A node keeps the lowest final lead of each peer's former stores in memory, and its reported lag covers that. `recover` takes the largest reported lag for a placeholder, and at least 100 ms for every voter.
Each change can only raise the expiry delay, and nothing else reads these lags. No file or message changes its format.

**Cost.** After every recovery, a shard's records expire at least 100 ms later until the earlier TTLs have ended. A store that was replaced long before can raise that to 10 s, unless its peers have restarted since.

**Tests.** `TestTTL_IsNotShortenedByARecoveryWithAnUnstoredClockLead`, `TestGetPeerClockLags_CoversAFormerStoreButNoFormerProcess` and `TestComputeAdvance_BoundsTheLeadOverTheFormerMajority`,
with the mutations `recover_ignores_unstored_lag`, `new_store_resets_clock_lag` and `recover_ignores_placeholder_clock`.

## What remains

A new voter has no measurement if it shared no shard with the lost nodes, runs an earlier release, or has restarted since their replacement.
`test/repro/clock_lag_shortens_ttl.py recover` shows the last case as an expected failure: a TTL of 70 s lasted 62.2 s.
Store IDs in the file `clock-leads` would fix that case, but change a released format, and were not tried. Only a fixed delay of 10 s covers all three, and it would lengthen the TTLs of every recovered shard.

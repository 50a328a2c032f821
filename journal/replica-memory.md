---
kind: bug
area: overload
status: current
---
# Session tables and catch-up caches were outside the memory budget

**Found by** an independent check by a model, on real processes with many replicas per node.

**How it showed.** With 256 shards and sessions that never set `first_unanswered`, a node took about 1,000 MiB of a budget of 512, and 920 after a restart. With 1,500 shards, the catch-up of one follower took its leaders to 523 to 567 MiB of 384.

**Cause.** Three bounds were per shard and none per node: 4 MiB of sessions, one load of 512 KiB from the log, and 4 MiB of retained entries.

**Fix.**

| Memory | Bound | Why in this way |
|---|---|---|
| Session tables | An equal part of 1/16 of the budget per replica | A follower cannot refuse its leader's table, so a pool that one busy shard could use up would bound only the leader's node |
| Loaded entries | 1/64. A load waits until earlier ones are sent, or are 1 s old | Evicting the oldest at once could drop every load before its follower answers. A request that no live follower needs any more is cancelled, so a dead node delays no other |
| Retained entries | 1/64, divided at each tick among the replicas that retain any | A fixed part per replica would be too small for the last busy shard to catch up |

In one run each, the same checks then measured 448 MiB of 512, and 236 after the restart, and 332 and 336 MiB of 384.

**Cost.** With 4 GiB and 167 replicas, a shard stores responses as records above 1.5 MiB instead of 4 MiB. Its writes then also look up a record. A worker loads entries for at most a few dozen shards at a time. No format changes.

**What remains.** The leader's budget and replica count decide a table's size, so a smaller or fuller follower can exceed its share. A table that is already larger shrinks only as its sessions expire.

**Tests.** `TestSession_KeepsItsTableWithinTheBudgetOfTheNode`, `TestCatchUp_OfManyShardsLoadsEntriesWithinTheMemoryBudget` and `TestLimitRetainedEntries_EvictsOnlyAppliedEntries`.

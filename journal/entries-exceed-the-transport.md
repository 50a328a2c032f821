---
kind: bug
area: shard
status: current
---
# Expiries made entries that no follower could receive

**Found by** an independent check by a model.

**How it showed.** Each hold's `on_expiry` had 16 increments of a counter with an `on_expiry` of 8 KiB itself, so one expiry logged 128 KiB.

- Four valid transactions that each read 127 such holds logged one entry of 64 MiB. The transport dropped it at every retransmission, without a trace, and the shard took no write until its leader changed.
- A sweep of 8,192 such holds wrote entries of 34 MB. Nodes reached 824 and 921 MiB at a budget of 512 MiB, with 158 and 180 changes of term.

**Cause.** The shard checked an entry's size only after a request had ended. A request adds the expiries of its records first, and can then wait for votes, a lock or a fetch. A sweep was bounded by a count of records.

**Fix.** The evaluator, where the entry grows, owns the limit: no `on_expiry` begins in a full entry. A request then waits for the next entry, and a sweep ends, so that the next one continues once that entry is applied.
The shard seals a full entry after every evaluation, also one that waits. The transport counts and logs each frame that it drops.

**Options.**

- A check after the wait alone leaves one request with 16 MiB of expiries, and the sweeps as they were.
- Logging one record for all increments of a key would remove this amplification, but the feed has each increment, and 16 puts of different keys would remain.
- Closing the connection instead of dropping a frame would turn every slow peer into a lost one, for all shards.

**Cost.** One comparison per expiry. A sweep that fills its entry reads the remaining timers again.

**Tests.** `TestRequest_SpreadsTheExpiriesOfItsRecordsOverEntries`, `TestSweep_EndsAtAFullEntryAndTheNextContinues` and `TestSendFrame_CountsAFrameThatExceedsTheQueue`.

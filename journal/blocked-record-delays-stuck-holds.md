---
kind: bug
area: time
status: current
---
# One blocked `on_expiry` delayed the retries of stuck holds

**Found by** an independent check by a model, from reading.

**How it showed.** In a unit test, a hold that had met a stuck transaction was not refunded within 1 s after that transaction's end, if another record of the shard had a failing `on_expiry`.

**Cause.** Both kinds of retry shared one sequence of groups, which never goes back. A blocked record moved it up to 5 s ahead, and the retries with an interval of 1 s joined that group.

**Fix.** Each interval has its own `retrySchedule`. If both have full groups at one time, another timer waits for two groups instead of one.

**Test.** `TestSweep_RetriesBehindAStuckHolderBeforeABlockedRecord`.

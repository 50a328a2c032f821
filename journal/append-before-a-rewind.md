---
kind: bug
area: time
status: current
---
# The first append after a step back was lost

**Found by** an independent check by a model.

**How it showed.** A shard's time was over 10 s ahead of cluster time, after `accept-clock` while it had no leader, or after the restore of a cluster with fast clocks.
Its first write was a transaction's append with a TTL. The transaction was `applied`, and the appended record was absent at once.

**Cause.** An append chooses its version before the request opens its entry. That entry then set shard time back, which takes a version for itself: the same one.
Every record up to a rewind's version expires by the time before the rewind.

**Fix.** An append opens the entry first if a rewind is due.

**Options.** Opening such an entry in the shard, before any evaluation, has the same effect. But only appends read the version counter that early, and the evaluator's own tests would not cover it there.

**Cost.** One comparison per request with an append.

**Test.** `TestAppend_OutlivesTheRewindOfItsEntry`.

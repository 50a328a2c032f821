---
kind: bug
area: feed
status: current
---
# The feed lacked what the manual's recipes need

Independent checks by a model followed the recipes. Undo skipped a job's erasure and reported success, wrote a customer's records back after another writer's erasure, and had 38 of 40 conflicts
for a job with a checkpoint key. The PostgreSQL mirror summed to 75 instead of 100 with an overdue hold, and showed half a transfer after a backlog of 64 MiB.

- An erasure's steps are later entries, possibly of another leader, and a cursor has no state that could join them to the request. So from format version 6 the shard's state has the idempotency
  key, and each step's summary repeats it: at most 260 bytes per step.
- The start of an erasure is a change set with `erased_partition_key`, also in old logs. A new type of change would have made the released Python and Java libraries fail.
- A change has `has_on_expiry`, from the record's extension.
- Undo sorted requests by their first line in any shard. It now sorts topologically by each key's changes, in which increments commute, and divides a reversal beyond a transaction's limits. The
  reversal of a delete expects 0 if the job has incremented the key since.
- The mirror keeps one transaction open up to a cut, so a crash repeats its first snapshot. It creates its view only once, because replacing it waited for every query.
- The statement example bounded credits too, and declined one to a negative balance.

Tests: `TestFeed_HasTheIdempotencyKeyOfAnErasureAcrossCrashesOfItsLeader`, `TestFeed_NamesAnErasureAndItsIdempotencyKey`, `TestUndo_*`, `TestExternalPostgres_*`, and the mutation `feed_omits_key_of_erasure`.

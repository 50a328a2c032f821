# A rollback after a salvage without a state condemns the store

**Found by** an independent check by a model of [that salvage](salvage-without-state.md), on real processes, in 4 of 4 runs.

**How it showed.** One shard's state was unreadable on all replicas, and its table was salvaged. After a rollback, 651ab25 marked each store as damaged, and a second upgrade did not undo that.
Deleting the file `damaged` and starting this release brought the other shards back.

**Cause.** 651ab25 decodes the lost state as one of replica 0, which contradicts its log.

**Not fixed.** The salvage stays, because the same damage could stop all shards without a rollback before it. A state that names another shard should make 651ab25 exit without a mark, but that was not tried.

**Test.** `test/repro/rollback_after_salvage_condemns_stores.py` is an expected failure.

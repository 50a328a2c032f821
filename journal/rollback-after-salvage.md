---
kind: bug
area: formats
status: current
---
# A rollback after a salvage without a state condemns the store

**Found by** an independent check by a model of [that salvage](salvage-without-state.md), on real processes, in 4 of 4 runs.

**How it showed.** One shard's state was unreadable on all replicas, and its table was salvaged. After a rollback, 651ab25 marked each store as damaged, and a second upgrade did not undo that.
Deleting the file `damaged` and starting this release brought the other shards back.

**Cause.** 651ab25 decodes the lost state as one of replica 0, which contradicts its log.

**Fix of the lasting part.** A start deletes a `damaged` file with that reason. The reason follows from the log and the tables alone, and the start repeats the check before any replica runs, so tables that are really lost are condemned again.
The store has not run meanwhile, so it returns like a node that was stopped. The script now reads all seven other shards after the second upgrade, where it read none.

| Option | Verdict |
|---|---|
| A state that names another shard | 651ab25 would exit instead, which serves no more. 504bdeb, which opens such a store, would exit too, and its own salvages would not be covered |
| A tombstone | 651ab25 would remove the replica's log |
| An invented state with the replica's ID | 651ab25 would run the replica without its sessions and its version counter |
| A table that fails its checksum on purpose | It is the only input that 651ab25 takes for one damaged shard, and it blocks the compactions again |

**What remains.** 651ab25 serves no shard from such a store.

**Tests.** `TestStart_RepeatsTheCheckForWhichAnEarlierReleaseCondemnsASalvagedStore`. `test/repro/rollback_after_salvage_condemns_stores.py` is an expected failure for what remains.

---
kind: bug
area: storage
status: current
---
# One shard without a majority stopped the purge of all others

**Found by** an independent check by a model, on real processes.

**How it showed.** Two nodes failed while a shard had a write in progress. A partition of another shard was erased, and with an interval of 2 s its value was still in the log after 60 s. Nothing warned.

**Cause.** No flush releases an uncommitted entry, so its segment stayed, and the purge of the log waited without a limit. The tables and all later rounds waited for that.
There were three more waits of this kind: for an unloaded replica's entries, for each earlier shard of the round, and for the tables that a backup of any shard kept.

**Fix.** Each due shard has a task of its own, and no round waits for one. The log moves the entries of the shards that do not flush, and copies such a moved file again without each shard that has flushed since.
A shard is purged once its tables are rewritten and no moved file lists it. The engine ignores the files that another shard's reader keeps. A purge that has failed, or has been due for another interval, is a problem in `status`.

| Option | Verdict |
|---|---|
| Accept moved files, and never copy them again | A shard that was only slow then shares a file with one that is stuck, and waits for it |
| Zero a flushed shard's bytes in the moved file | Keeps the offsets, but after a restart those entries look damaged |
| Append the stuck entries to the log again | It races with their replica's own appends |
| Move all unflushed entries at once, without the 2 s | With an interval below the log's cycle, each round would copy most of the replay budget |
| A timeout for each step of the round | Each stuck shard would still add its timeout to the bound of the others |

**What failed.** The first version rewrote the tables of a replica that was not loaded, and so lacked the erasure, and counted that as its purge. The wait for the log had hidden that before.

**Cost.** A shard that cannot flush gets its unflushed entries copied once per segment, and again when another shard leaves that file. The end of a purge is recorded at the next poll, at most a minute later.
The file `purge` has one more field, which an earlier release ignores.

## Two further waits

- **A damaged log record that its replica could not flush** was never moved, and kept the log of all shards until the repair. A move now copies each record with its checksum and does not verify it, so the damage moves along, and the two fields that remembered a failed move are gone.
  A damaged location table becomes one damaged record, because nothing tells where its records are. Dropping a damaged record's bytes too was rejected: they may be the last copy but for one bit.
  The cost is that a read error that would not have recurred becomes permanent on that replica, which is then repaired.
- **A snapshot of a shard without runs** kept the old tables of all shards until it ended. It now always detaches, as it did for a shard with runs, and so bypasses the block cache.

`TestPurge_OfAShardWaitsForNoDamagedShard` and `TestPurge_WaitsForNoSlowSnapshotOfAnotherShard` fail without these. `TestStore_KeepsADamagedEntryDamagedUntilItsFlush` had required that the segment stays, and now requires the moved file.

**What remains.** A checksum of a shard without runs still keeps those tables, for as long as `--snapshot-rate` makes it take. Detaching it too failed `TestFileVerification_FailsForADamagedSharedTableAndKeepsTheStore`:
the detached reader met the damage of a table with several shards' state keys, and that condemns the store. A snapshot can now do the same, as with a cold cache. Skipping such tables would end both, if they provably have only state keys.

**Tests.** `TestPurge_WaitsForNoShardThatCannotFlushAndReportsIt` in the simulation, `TestPurge_OfAShardWaitsForNoOther` and two tests of a trim in the log, and `TestPurge_WaitsOnlyForTheDetachedViewsOfItsShard` in the engine.
`TestPurge_RemovesEveryByteOfEarlierEntriesAndKeepsLaterOnes` had required that a purge waits a minute for an idle shard. It now requires that for half of the timeout.

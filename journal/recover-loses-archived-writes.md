---
kind: bug
area: recovery
status: current
---
# `recover` lost writes that its archive had

**Found by** an independent check by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| One shard's outage ended the restore points. Another shard took 50 credits, which the archive stored, and then lost its disks. `recover --backup` gave it the balance 100 instead of 150 | It replayed the log only up to the last restore point, although it takes each shard at its own position and needs no cut | It replays every later segment that continues the snapshots |
| With a full `TMPDIR`, the plan called the archive damaged and advised `--discard-damaged`. That lost 100 of 160 records, with exit status 0 and no word of the archive | Every error of a read counted as damage, and a discarded copy was not reported | Only a failed checksum or a missing object is damage. Any other error skips the shard, whatever the flags. The plan and the result name each discarded copy |
| An unreadable copy was ignored if a survivor had as high an index | The comparison omitted the term and the history | It has both |
| One damaged byte in the newest segment left only `--recreate-empty`, and the error advised `--until`, which `recover` lacked | It always asked for the newest restore point | `recover` and `backup --from-survivors` take `--until` |
| A second check: one flipped bit in shard 1's encrypted snapshot stopped the recovery of every shard | The test of the private key read only that snapshot, and a damaged header looks like another key's | It takes the first intact snapshot, and compares the checksum before it blames the key |
| A third check: while the archive copied one shard again after a gap, another shard lost its disks. `recover --backup` kept 0 of its 100 archived writes, with exit status 0 | All shards had one end | One binary search finds an end for each shard |

**Options.** At first all shards ended at the last segment that continued every snapshot. An end per shard seemed to need one replay per end, and to keep more only in a rare case.
Both guesses were wrong. The archive copies a shard again after its gap, which takes an hour at full size, and one replay can drop each shard's later entries. A cluster that was restored from the archive uses exactly its restore point, because the later log belongs to the old cluster.

**Cost.** Shards that come from one archive are no longer at one cut. They never were at one with the shards that kept their majority. `--until` restores that.

**Tests.** `TestRecover_UsesTheArchivedLogAfterTheLastRestorePoint`, `TestRecover_UsesTheArchivedLogOfEachShardUpToItsOwnGap`, `TestCheckIdentity_PassesADamagedSnapshot` and `TestRecover_DiscardsABackupOnlyForDamageAndReportsThat`.

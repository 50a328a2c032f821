---
kind: bug
area: backup
status: current
---
# A gap in one shard's log stopped the archiving of all others

**Found by** an independent check by a model, as a lead from reading.

**How it showed.** `recover` rebuilt one shard and skipped another. A third shard took a write 10 s later, and then lost its disks. `recover --backup` lacked that write, although the archive had run for 5 s more.
The same happened if the new snapshot of the rebuilt shard could not be stored.

**Cause.** The goroutine that copies the log took the cut at which a lost shard starts again, and a shard without a leader allows none. And the error of a snapshot ended the whole
archiver, which started again each second, while a segment without a cut ends after 2 s.

**Fix.** A goroutine of its own restarts the lost shards. An archive repeats a failed cut or snapshot within that job. A backup still fails.

**Rejected.** The reader's next cut needs no goroutine, but a reader that is behind has up to 64 old cuts, each of which may be truncated and would count against a backup's four attempts.

**Cost.** None measured. The shard with the gap itself has no usable log until the next restore point.

**Test.** `TestArchive_CopiesTheLogOfOtherShardsWhileOneHasAGap`.

**A lead that did not hold.** An export commits a decided increment without the reset of an expired record that a shard's commit has. But only a prepare that finds no record takes an escrow,
and each snapshot and each replay omits the records that have expired at its shard time, which is not before that prepare. `TestCut_CommitsAnIncrementOfAnExpiredRecordAsTheShardDoes` checks that.

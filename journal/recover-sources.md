---
kind: bug
area: recovery
status: current
---
# A recovery discarded newer data that it had

**Found by** an independent check by a model, in three forms.

| Form | Cause | Fix |
|---|---|---|
| The survivors were down when the backup was made. `recover --backup` lost all 20 payments in it, without a word | Any survivor outranked the backup | The backup's first chunk has its term, index and membership, so it is ranked like a log. The backup from which the cluster was restored ranks below every log |
| The only survivor with nine increments could not load its state. `recover` exited with 0, and a balance of 10 became 1 | Such a replica reported no log position, and was left out | It reports the end of its stored log. If that is the most recent one, the shard is left as it is |
| One flipped bit in shard 1 kept 28 to 31 intact shards without a leader | The first error ended the command, and only `--backup` could discard the replica | The other shards are finished first. `--discard-damaged` needs no backup |

I first wanted to compare only the indexes in the manifest. A survivor can have a longer log of an older term, and an earlier recovery makes both numbers incomparable, so the state is read.

**Cost.** The plan reads the start of each affected shard's file. It refuses a backup that is more recent and damaged, unless `--discard-damaged` is given.

**Tests.** `TestRecover_UsesTheMoreRecentOfBackupAndSurvivors` and `TestRecover_LeavesOnlyTheShardWhoseMostRecentLogIsDamaged` in the simulation.

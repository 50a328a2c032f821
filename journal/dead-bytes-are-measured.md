---
kind: bug
area: storage
status: current
supersedes: [expiry-bucket-delays-reclaim.md]
---
# Disks stayed full after deletions and expiries, and queue scans stayed slow

**Found by** independent checks by models, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After all records were deleted, two of three nodes kept 55 MiB of values with a TTL, and refused writes | One estimate per shard came from 64 keys per flush, which missed the few large values. A restart forgot it | Each run counts its own hidden bytes. A flush tests every data key against the filters, and samples only among the matches. While space is short it looks up all, and reads each run whose count is inexact |
| Full disks stayed full for up to 70 minutes after records with a TTL of a day had expired | A bucket of the histogram counts only at its end | While space is short, a wide bucket that has begun makes the node read the expiry times again. Near the present the new buckets are 1 s wide |
| A scan behind a million deleted keys was 100 times slower in a large shard | Each step of 8,192 dead keys replaced the report of the previous one, so a scan freed only a few steps | The rewrite extends its range to the next live key on both sides |

| Option | Verdict |
|---|---|
| Look up every overwritten value | Exact, but a workload of holds would read the tables once more per write |
| Count a match as the run's mean size | No lookup, but wrong for one large value among many small ones |
| Store the counts | A format change, for a case that matters only on a full disk |
| Measure every run after each start | Reads all values with a TTL at each restart |
| Count a bucket from its start | A full disk would copy the shard up to an hour early, and again at the end |

**Cost.** A flush of a shard with runs of values hashes every data key and tests it against up to 60 filters, where it tested 64 keys. A read of the expiry times delays that shard's flush.
Runs without hidden values are no longer copied.

**A restart forgot the counts,** so with enough free space those values stayed until their TTL ended. From format version 6 each flush stores the counts in the state key, at a few bytes per run with hidden values, which reverses the verdict above.
A side file would have needed no format change, but writes of its own, and a crash would lose its last counts. `TestValues_ThatAreDeletedBeforeAndAfterARestartAreFreed` had 1,331,524 bytes of tables instead of under 720,896.

**What remains.** What is hidden during the copy of a run is stored only at the shard's next flush. Deleted records under main keys are still estimated from a sample, and measured by the scrub.

**Tests.** `TestValues_ThatAreDeletedAmongManySmallRecordsAreFreed`, `TestExpiry_OnAFullDiskDoesNotWaitForTheEndOfABucket` and `TestScan_OfOneStepFreesAllAdjacentDeadKeys`.

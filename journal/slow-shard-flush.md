---
kind: bug
area: overload
status: current
---
# One slow flush stopped every shard of its worker

**Found by** an independent check by a model, on five processes. On three of them, reads of one shard's table files took 20 s.

**How it showed.** After 16 deletions in that shard, every write to the three other shards of its worker ended as `throttled`, for as long as the fault lasted. No answer was wrong.

**Cause.** A worker ran one flush job at a time, which wrote up to 32 tables in turn and ingested all or none. The flush of a deletion reads the deleted record, to estimate the space that a rewrite would free.
A wait for the shard's lock had the same effect. So did a table that failed, because its shard joined every retry. The tests missed it: `Config.HoldFlush` leaves a shard out of the selection, so no flush was ever slow.

**Fix.** The engine writes each table by itself (`StageFlush`), and ingests those that are ready (`IngestFlushes`). A table that fails, or is not written after 500 ms, leaves its batch, and the worker starts further jobs without that shard.
The retry delay and the reported error belong to the shard, so another shard's success no longer clears the node's problem.

| Option | Verdict |
|---|---|
| Move the estimate out of the flush, or give it a timeout | Covers neither the lock nor a failure, and a read cannot be cancelled |
| One ingestion per shard | Two more syncs for every table |
| A second job once the first is overdue | The shards in the first job stay locked behind the slow one |

**Cost.** One goroutine per table, with a thread if its priority is low. Each slow flush delays its batch by 500 ms. A worker leaves at most eight flushes behind, and then waits as before.

**What remains.** Ingestions and compactions are still shared. A compaction that waits for the slow files stops the others, and all flushes wait once a shard has 36 tables in level 0.

**Test.** `TestFaultyFlush_OfOneShardStopsNoOtherShardOfItsWorker` stalls or fails the writes of one shard's table. Before the fix, both cases refused the 87th write to the other shards.
My first version stalled the reads, as the check did, but the block cache often had the block.

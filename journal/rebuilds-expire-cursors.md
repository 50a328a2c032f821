---
kind: bug
area: feed
status: current
---
# Rebuilding all of a shard's nodes in turn expired a young cursor

An independent check by a model stopped a consumer, and emptied three nodes in turn. `status --check` passed before each, and the cursor of 25 s had expired. A rebuilt replica started at a snapshot, so the last disk had the last copy of the earlier log.
Unlike a move, the controller does not choose when that disk goes.

| Option | Outcome |
|---|---|
| `status --check` fails while one replica is the last with retained entries | The nodes know no readers, so it would also fail for five minutes beside a consumer that has caught up |
| A file of its own for the earlier entries | It needs its own budget, purge and reader |
| Every snapshot carries the retained log | With an archive, each rebuild would copy five minutes of log before it restores the redundancy |
| **A new replica copies it unless a majority has it** | Chosen. The first of several rebuilds normally copies nothing |

The first guess was that the log cannot have entries below its snapshot. It always has: those between the truncated and the flushed index. So the copy is a reset at an earlier index and ordinary appends, between the installation and the start of the replica.
No format changes, and a crash leaves a log that ends before the tables, which a start already resets. `GetRetainedLog` is new, and a node of `992f56b7` counts as lacking the entries.

On three processes with 200 MB of retained log and a running writer, each rebuild took 2.2 s, the logs then had 25, 225 and 225 MB, and the feed had all 9,584 changes.

**Cost.** Each new replica makes one call to each voter. A copy takes up to the retention budget at the snapshot rate, and begins a new lease of five minutes. Logs that are being truncated take turns in having the earliest entry, so then the first rebuild can copy too.

**Erased values.** Copied entries may have values that were erased since. At first their purge counted from the copy, which an independent check by a model refused: each further copy could extend the promised two intervals.
Omitting the entries up to the last erasure would have expired the cursors that need that erasure. So the source reports the time until its own purge, and the new replica's node then purges its log up to the copy. A source whose purge is due offers nothing.
That time is not stored, because the intervals count from a restart. A round now tells the replicas of a shard apart, or the progress of an earlier one could cover a copy.
It costs that node the earlier log of its other shards too, up to an interval early, and one more round after the upgrade. The tests are `TestPurge_KeepsItsBoundForCopiedLog` and `TestPurger_RepeatsAPurgedErasureOnlyForANewReplica`, each with a mutation.
On three processes with an interval of 30 s, a stopped consumer's cursor lasted over 44 s with no or two rebuilt nodes, and under 30 s with three. A node that was rolled back to `992f56b7` read the progress and went on purging.

**Not fixed.** A copy that a crash or an error has interrupted is not repeated, because the replica has then started, and its log cannot grow at the front. That is a known issue with an expected failure.

`TestFeed_KeepsItsCursorWhileAllReplicasAreRebuilt` and `TestArchive_HasNoGapIfAllReplicasAreRebuiltWhileItIsStopped` replace the earlier expected failure, with the mutation `rebuild_omits_retained_entries`.

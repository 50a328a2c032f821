---
kind: bug
area: damage
status: current
---
# A replica that is not loaded was no source of a repair

**Found by** an independent check by a model, on real processes. Format version 4 has the bug too.

**How it showed.** Each of three replicas had one flipped bit, and all restarted. One could not read an old record, and two could not read the block with their applied state.
Every record and the state had an intact copy, but no replica was repaired, and the shard had no leader.

**Cause.** Streams and pages are captured from a loaded replica. The loaded one waits for a record that only the two others have, and those wait for a complete source.

**A rejected fix** served pages from the tables alone, with one more gap for all later indexes. Nothing showed which replica or index those tables had, no entry was certain, and the gap overlapped every gap of a compacted table.

**Fix.** Entries hold whole records, so tables and a log give the records at the stored commit index without an applied state. When the loaded replicas decide no further key, the repair [merges](overlapping-damage.md) such pages too.
A replica whose state is readable, and whose log is not, also loads from its own tables and its peers' entries. That needed a loaded source before.

**Why it is safe.** The file `POSITIONS` has each shard's replica ID and a lower bound L of its flushed index.

- An installation or a salvage durably removes the shard's position before it changes the tables. So a position never describes another replica's tables, and a crash between the tables and the log shows as another ID, or as L above the commit index C. The source refuses both.
- A shard with lost ranges has no position, because the unreadable state lists them.
- The file has the log's [boot ID](interrupted-start-positions.md), so a run of an earlier release invalidates it.
- A flush and a repair store the commit index first, so the tables are between L and C. The entries from L to C then give every key that they change, and the tables give the others. The gaps stay as they are.
- The repair asks only for the replica IDs in a loaded source's membership, and checks C and its term against that state's term starts.
- A page below that state's index gets the missing entries from a log that has the state's entry. A page above it counts only if the target's own log has committed C, so the target applies those entries before it serves. That is the condition of the merge's proof.

I first meant to replay from the start of the log, without a file. But `AssumeFlushed` can release entries that were not flushed, for example after the replay budget was lowered, and the page would have omitted their writes as certain.
Only the tables of flushes record their index, and a compaction drops it.

**What remains.** A source needs a position and its committed entries. One whose state was already unreadable under an earlier release has no position. A gap with the state key starts at the shard's first key, so it overlaps other gaps more often than a later block does.
A gap in a compacted table covers all indexes, so a second independent check by a model still stopped the merge with a compacted record, as did 2 of its 75 random rounds. `test/repro/state_block_overlaps_compacted_block.py` is an expected failure.
A source could replay the damaged flush's entries and drop that gap. That was not built: the oldest flush has no lower bound of its indexes yet.

**Cost.** Three syncs per compaction, and up to six per start or installation. None is on the path of a commit.

**Tests.** `TestUnloadedReplicas_AreSourcesOfARepair`, `TestLogRecords_OfOneShardThatDifferOnAllNodesAreCopiedFromEachOther`, `TestPositions_DescribeOnlyCompleteTablesOfTheirReplica` and `TestUnloadedPage_MustBeOfTheHistoryThatTheTargetApplies`, with six mutations. The check's script passes on real processes.

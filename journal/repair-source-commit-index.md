---
kind: bug
area: damage
status: current
---
# An intact replica could not repair one that was not loaded

**Found by** an independent check by a model, on real processes. Format version 4 has the bug too.

**How it showed.** One of three nodes was down, the two others restarted, and one of them had a flipped bit in the block with an idle shard's applied state. The shard never elected a leader.
The repair repeated `shard 8 is at index 3, expected at least 4`.

**Cause.** The damaged replica had flushed and released the shard's last entry, so it needed a state at that index. The intact replica had the entry in its log, but a commit index is stored only with a later append or a flush.
It needed a leader to apply the entry, and the election needed the vote of the replica that was not loaded.

**Fix.** The request has the term of the caller's entry at that index. A source whose log has this entry applies its unapplied entries up to it to a temporary memtable, and sends that state, as a stream or as pages.

**Why it is safe.**

- The source changes nothing. No request can make it commit an entry, whatever the caller's disk or history.
- The caller's index is at most its stored commit index, its truncated index or its flushed index, so it has committed that entry. An old disk has only a lower such index.
- Within one history, logs that share an index and a term are equal up to there. The caller therefore gets the state that its own entries gave, and it keeps its log and its vote. It needs the same evidence as after any start before it votes.
- The caller still requires its replica ID and store ID in the state's membership. `recover` gives a new history other replica IDs, and `trust-disks` gives it other terms.

| Option | Verdict |
|---|---|
| The source raises its commit index | A request from another history could then commit an entry, unless the source checked the membership. That check would refuse a caller that an unapplied entry has added |
| The source sends its whole log, as for `recover` | Its later entries may never commit |
| Store the commit index of an idle shard on a timer | A crash before the timer has the same result |

**Cost.** The source's worker applies those entries once per request. A source of an earlier release ignores the term, and refuses as before.

**Tests.** `TestUnreadableState_IsRepairedFromASourceThatLacksTheCommitIndex` and `TestExportCommittedTail_EqualsTheStateAfterTheCommit`, with the mutations `repair_waits_for_the_commit_index`,
`repair_source_ignores_the_term` and `repair_source_exports_uncommitted_entries`.

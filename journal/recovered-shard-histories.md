---
kind: bug
area: recovery
status: current
---
# A repeated recovery guessed which history had writes

**Found by** an independent check by a model of commit d7ede18, which showed three losses of acknowledged writes on real processes. Its reports were lost, so the
cases below come from reading the commit. Whether they include those three is unknown.

A recovery forks a shard's history. After an interruption, the lost nodes can extend the old history, and the survivors the new one. The commit inferred that the new one had no write from its
voter count, a counter of `set-replicas` commands, and the number of unapplied entries.

| State at the repeated command | Loss | Fix |
|---|---|---|
| The recovered shard has no write, but could have taken one: it has grown, it came from a backup onto a whole placement, or the replica count has changed | It outranked the fenced stores, which were then erased | The state records whether it has applied an effect |
| It has no write, and only the repeated command has a more recent backup | The backup was ignored | The backup is compared like a fenced store |
| Both histories have writes | The command exited with 0, and its last shard let the controller erase the fenced stores | It changes nothing, and names the nodes |
| The repeated command is slow or interrupted | The shards without a leader finished first, so the controller erased the source of the others | Serving shards go first |
| One replica without a write is not loaded | It ranked by its replica ID, and hid the intact ones, which ranked as their source. An older backup then won | Damaged replicas are omitted before the comparison |
| Most voters are outside the placement | The shard was skipped silently | The command waits, and then fails |

**Safety.** `recover` installs a state with `is_unmodified_copy`, and the first applied effect clears it. A replica reports it only if no unapplied entry has an effect either. A release that lacks
the field drops it, which reads as a write. An acknowledged write is on a majority, so a running majority without one proves that there is none. A write after the survey moves the log end of a majority, and those nodes
refuse the installation. The plan requires each majority of the new voters to overlap each majority of the old ones, so only one of the two memberships can commit anything after the survey. If the old one does, the next command
finds two histories and refuses.

| Option | Result |
|---|---|
| Undo the commit | Rejected: each installed shard would again lose the lost nodes' writes |
| Add conditions to the inference | Rejected: an error in either direction loses writes |
| Compare the highest version | Rejected: a delete does not raise it |
| Keep every fenced store whose log passes the fork | Not built at first. [A later fix](fenced-writes-erased.md) keeps those with a write after the fork |

**What remains.** Two histories with writes cannot be merged.

**Cost.** One store to a field per applied effect. The refusal is conservative: a store from before an earlier fork cannot be compared.

**Tests.** `TestRecover_ReplacesARecoveredShardThatHasTakenNoWrite`, `TestRecover_ReplacesARecoveredShardByAMoreRecentBackupUnlessItHasAWrite` and `TestRecover_RefusesToChooseBetweenTwoHistoriesWithWrites` in the simulation, and `TestPlanFromSurvey_KeepsTheWritesOfEachHistory`.

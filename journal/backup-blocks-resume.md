---
kind: bug
area: backup
status: current
---
# A backup makes `resume` fail

**Found by** an independent check by a model, on real processes.

**How it showed.** After a restore, the manual starts the archive and then reconciles. With 96 MiB in 6 shards and a `snapshot-rate` of 1 MiB, `resume --list-parts` failed in 3 of 3 runs, because the leader "is sending 3 other snapshots".

**Cause.** The list of waiting parts read each shard's applied state as the first chunk of a snapshot, so it needed one of the slots that the archive's first backup held. `recover` reads the same way, and took such shards for unread.

**Fix.** A request with `omits_records` gets only the state, in slots of its own, and without the snapshot rate. To treat the refusal as a wait, as a backup does, would have delayed the reconciliation by the whole backup.

**Cost.** One field. A node of `992f56b7` ignores it, and answers as before.

**Test.** `TestListWaitingParts_WaitsForNoStreamOfAnotherCommand`. The check's script now lists the parts in under 0.1 s.

---
kind: bug
area: backup
status: current
---
# An import resumed its first chunk after a recovery

**Found by** an independent check by a model, on real processes.

**How it showed.** A majority failed during the first chunk of an import, which continued after `recover` and was interrupted within that chunk. The repeat exited with 0, and the lines that the recovery had lost were missing.

**Cause.** [The check for a recovery](import-across-recovery.md) exempted a checkpoint without a confirmed line, as if its repeat wrote every line.
But the repeat keeps the import's ID, and a shard that has a later batch of that ID skips the earlier ones.

**Fix.** A checkpoint is exempt only if it has no pending chunk either. It names each chunk before any of its lines is sent.

**Cost.** An import that fails within its first chunk needs `--restart` after a recovery, as any other does.

**Tests.** `TestImport_RefusesToResumeItsFirstChunkAfterARecovery`, and the mutation `first_chunk_resumes_after_recovery`.

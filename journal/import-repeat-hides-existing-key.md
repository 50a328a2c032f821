---
kind: bug
area: backup
status: current
---
# An import counted a line as written that it had left out

**Found by** an independent check by a model of [another fix](import-timeout-despite-progress.md), on real processes.

**How it showed.** `import --if-absent` of 400,000 lines, of which 200,000 had existing keys, ran while nodes were killed. It reported an `existing_count` of 199,131 from a pipe, and of 195,473 from a file. The records were right.

**Cause.** A shard stored only that it had evaluated a position, and answered each repeat as applied. So a failed condition whose response was lost became a write. An import from a file has had this since format 3, and the other fix extended it to pipes.

**Fix.** From format 6, the progress record has a second bitmap, of the latest batch's failed conditions.

| Option | Verdict |
|---|---|
| Record no position for a failed condition | A delayed attempt could write a key that a client has deleted since, after the import has counted it as left out |
| Compare the key's value with the line's | They are equal when a file is imported a second time |

**Cost.** After a failed condition, each further line of its batch logs 4 to 261 more bytes. Other imports log nothing more.

**Limits.** Until a cluster has format 6, the count can still be too low. A resumed import counts only its own run, and takes the repeats of earlier batches for writes.

**Test.** `TestImportPosition_RepeatsTheOutcomeOfItsCondition`, with a mutation.

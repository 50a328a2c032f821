---
kind: bug
area: backup
status: current
---
# An import failed at its timeout although it made progress

**Found by** an independent check by a model, as a lead.

**How it showed.** Three real nodes ran for 10 ms of every 200 ms. An import of 100,000 small records with `--timeout 2s` ended after 2 to 3 s with "outcome unknown" in 3 of 4 runs.

**Cause.** An import has tens of thousands of writes in progress, and each had the timeout as its deadline. Refused writes were repeated while any was accepted, but one that was still queued at its deadline ended the import.
Progress was also recorded only at the end of a batch, and all batches reach their deadline together.

**Fix.** Each response records the progress, and an unknown outcome is repeated like a refusal. A shard applies each position of an import once, and ignores those of earlier batches, so the last line of a key still wins.
An import without a checkpoint had sent no positions. It now does, and ends them also after a failure, because nothing can resume it.

With the fix, 3 of 4 such runs succeeded. In the other, no write was accepted for 2 s, which is the documented failure.

| Option | Verdict |
|---|---|
| No deadline, and a cancellation once progress stops | A leader refuses a delayed bulk write by its timeout, which is what names the cause |
| Fewer writes in progress | Any fixed number exceeds some timeout, and lowers the rate |

**Cost.** An import from a pipe writes the progress record with each line, as one from a file does. If it is killed, one such record stays in each shard. If the cluster is down, it fails after two timeouts instead of one.

**Tests.** `TestImport_RepeatsWritesThatTimeOutWhileOthersAreAccepted`, with a mutation, and `TestImport_FailsWhenAllWritesTimeOutAndEndsWithoutACheckpoint`.

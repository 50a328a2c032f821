---
kind: bug
area: recovery
status: current
---
# `inspect` called an intact store damaged after a crash during `recover`

**Found by** an independent check by a model, on real processes. Release a6236d2 has it too.

**How it showed.** The only survivor was killed after it had ingested a recovered replica, and before it reset that shard's log. `inspect` exited with 1, although the next start accepted the store.

**Cause.** It compared the new replica's flushed index with the truncated index of the earlier replica's log.

**Fix.** It ignores the log of an earlier replica, as a start does. That has no cost.

**Test.** `TestInspect_IgnoresTheLogOfAReplacedReplica`.

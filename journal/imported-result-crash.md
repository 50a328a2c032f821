---
kind: bug
area: backup
status: current
---
# An imported idempotency record crashed each leader

An independent check by a model set `Error.reason` to 99 in an exported result, imported it, and repeated the request. The leader used the reason as an array index and panicked.
The client then tried the next leader, until the majority was gone.

Validation had admitted any error. Other fields were as dangerous: nodes and clients act on `required_result_size`, `shard_time` and the transient codes. It now admits only what
an evaluation can store. A record that an earlier release has imported is answered as `idempotency_mismatch`, so the request is neither executed nor crashes a node. The index is bounded too.

The cost is one check per repeated request. Test: `TestImportedIdempotencyRecord_IsNotReturnedWithAnErrorThatNoEvaluationStores`.

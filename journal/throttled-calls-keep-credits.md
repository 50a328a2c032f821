---
kind: bug
area: overload
status: current
---
# Calls for a throttled shard used up a client's credits

**Found by** an independent check by a model, in the code. It may explain the nodes that served 70 to 700 requests/s during a [preload](where-the-time-goes.md), which was not traced.

**Cause.** The Go client returned the credit of a call that waits for a failed shard, but throttling does not count as a failure. Under credits, the calls of one throttled shard soon had the whole window, and all other calls for that node were shed.

**Fix.** A write that waits for a throttled shard returns its credit too. With an eighth of the shards throttled, a mock node went from 0 to 2,000 writes/s, which is its capacity.

**Test.** `TestOverload_LeavesNoCreditsWithCallsForAThrottledShard`.

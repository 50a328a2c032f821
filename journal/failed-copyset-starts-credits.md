---
kind: bug
area: overload
status: open
---
# Transfers to a failed copyset start credits on healthy nodes

**Found by** an independent check by a model.

**How it showed.** Six nodes with `--memory-budget 512MiB` shared two cores, and one of their two copysets was paused. One or 20 clients sent 8,000 transfers/s to its shards, with timeouts of 2 to 8 s.
Another client sent 8,000 increments/s to the healthy shards, and shed 63 to 539 of them in 7 of 12 runs. Before [waits for memory counted](memory-wait-hides-overload.md), it shed 18 to 625 in 5 of 8 runs.
Two runs without the pause shed none. With 4 GiB, one of two runs shed 51. Four runs of `bench`, whose transfers go to all shards and whose increments had 14 keys, shed none.

**Causes.** An instrumented build logged the backlog at the start of the credits.

- A home refuses a transfer to a silent participant at once, if its connection is short of memory or such calls are at their limit. The failed shard then has no admitted request, so it is not stalled, and the refusals count as lost.
- One connection with a timeout of 5 s waited up to 3 s for its own share of the memory. That delay counts as a backlog of the node.

**What failed.** Neither change was kept.

| Change | Result |
|---|---|
| Ignore the waits of a connection that holds most of the used memory | The lost requests started the credits instead, in 4 of 4 runs |
| Count no refusal with `node_memory` or `shard_limit` as lost | No credits in 2 runs with 20 clients, but still in 2 with one. It would also hide an overload that meets a shard's limit |

A fix needs the first change, and a refusal that tells the controller that its participant is silent.

**Test.** `TestExpectedFailure_RefusalsForAFailedShardStartNoCredits` has the first cause, in the controller only.

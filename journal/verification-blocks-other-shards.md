---
kind: bug
area: damage
status: current
---
# One shard's failed check delayed the reduction of all others

**Found by** an independent check by a model, on real processes. The [check before a reduction](reduction-erases-intact-replicas.md) caused it, and no release has it.

**How it showed.** With one record damaged on all replicas, `set-replicas` reduced no later shard. With one cut link, all reductions stopped for 10 s per affected shard.

**Cause.** Each node checks one shard at a time. The lowest shard ID always came first, also after a failure. And the checked voter could be one that received no entries.

**Fix.** The least recently started shard comes first, and a retry takes no node that such a shard awaits. The controller checks the leader if it stays, and otherwise prefers a voter that follows it and does not lag. Any remaining voter is an equally safe choice.

**Cost.** Checks still run one at a time per node. Before this change, 522 of 1,000 empty shards were reduced in 67 s, and it does not address that.

**Test.** `TestPlanner_ReducesTheOtherShardsWhileOneChecksumFails` and `TestPlanner_VerifiesTheLeaderIfAReductionKeepsIt`.

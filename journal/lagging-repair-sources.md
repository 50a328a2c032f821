---
kind: bug
area: damage
status: current
---
# Damaged sources at different indexes did not complete a repair

**Found by** an independent check by a model, under random faults on real processes.

**How it showed.** Three replicas were not loaded, and two were damaged, at indexes 4323 and 4416. The shard had no leader for two minutes.

**Cause.** A running target refused a source below its own index, and one that was not loaded took only sources of one index. Without a leader, the two never met.

**Fix.** The [last step of a merge](unloaded-repair-sources.md) also takes the pages of loaded replicas that are behind. The same checks apply, and the same entries bring a page to the state's index.

**Cost.** That step fetches the pages of the current replicas a second time.

**Test.** `TestLaggingReplica_IsASourceOfARepairWithoutALeader` has this cause. The random run was not repeated.

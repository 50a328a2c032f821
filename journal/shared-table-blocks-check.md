---
kind: bug
area: damage
status: current
---
# A damaged table of several shards blocked the check before an erasure

**Found by** an independent check by a model, from the code of the [check](verification-misses-cached-damage.md).

**How it showed.** With more than 256 replicas on a node, their first states share tables. Damage in one failed the check of its shards, and started no repair.
The node's other shards passed, and gave up their other replicas, although its next start could condemn the whole store.

**Cause.** Only a rebuild replaces such a table, and the check started none.

**Fix.** The check of any shard reads all shared tables of the store, so none gives up a replica beside such damage. The node logs an error with the remedy.

**A failed attempt.** The first version also stopped the store, so that the controller rebuilt it, if every replica's other connected voters were a majority. An independent check by a model left a shard without a majority that way,
in 1 of 123 runs: its leader removed another voter, which the damaged node had not yet applied. No local view excludes that race, so the stop was removed.

**A wrong guess.** Without the stop, the lower count was expected to wait for an operator. But it ended in all eight runs on real processes, with 260 and 600 shards.
In the six that were checked further, the node had deleted the table, and passed a restart and `verify`. What replaced the table was not traced, and the larger shared tables of release 1.0.0 were not tried.

**Cost.** Each check reads up to 256 more small files, until compactions have divided them. Release 1.0.0 may have left larger ones.

**Test.** `TestFileVerification_FailsForADamagedSharedTableAndKeepsTheStore`, with the mutation `file_verification_omits_shared_tables`.

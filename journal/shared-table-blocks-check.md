# A damaged table of several shards blocked the check before an erasure

**Found by** an independent check by a model, from the code of the [check](verification-misses-cached-damage.md).

**How it showed.** With more than 256 replicas on a node, their first states share tables. Damage in one failed the check of its shards for ever, and started no repair.
The node's other shards passed, and gave up their other replicas, although its next start could condemn the whole store.

**Cause.** Only a rebuild replaces such a table, and the check started none.

**Fix.** The check of any shard reads all shared tables of the store. On damage it stops the store, which the controller then rebuilds, if every replica's other connected voters are a majority. Otherwise it only fails, and logs an error.

**Rejected.** Stopping the store in any case, as a read does, is shorter. But the store may already have the only replica of a shard that was reduced earlier, and its caches still serve a backup.

**Cost.** Each check reads up to 256 more small files, until compactions have divided them. Release 1.0.0 may have left larger ones.

**Test.** `TestFileVerification_RebuildsAStoreWithADamagedSharedTableIfNoMajorityNeedsIt`, with the mutation `file_verification_stops_needed_store`.

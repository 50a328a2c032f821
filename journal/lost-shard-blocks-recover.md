# One shard without a copy prevented the recovery of all others

**Found by** an independent check by a model, on real processes.

**How it showed.** Six nodes had two copysets of three. One copyset was lost with two nodes of the other, and no backup existed. `recover` changed nothing, so the shards with an intact replica and the metadata group stayed without a leader.

**Cause.** A shard without a source ended the whole plan.

**Fix.** With `--discard-damaged`, such a shard is left as it is, like one whose source is damaged. The command recovers the others, and then fails. The default refusal stays and names the flag, because it also catches a forgotten `--backup` or a wrong `--lost-nodes`.

**Why it is safe.** The fence covers the skipped shard's stores, but the controller erases none while a shard has no leader. On real processes, a later `recover` restored the skipped shards from a backup, from all returned nodes, and from one that returned after empty nodes had replaced all.

**Limit.** Without any copy, the shard stays without a leader. So damaged nodes must be started empty, and the shard's nodes cannot be removed.

**Test.** `TestRecover_SkipsAShardWithoutACopyOnlyOnRequestAndRecoversItLater`.

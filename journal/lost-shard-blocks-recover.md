---
kind: bug
area: recovery
status: current
---
# One shard without a copy prevented the recovery of all others

**Found by** an independent check by a model, on real processes.

**How it showed.** Six nodes had two copysets of three. One copyset was lost with two nodes of the other, and no backup existed. `recover` changed nothing, so the shards with an intact replica and the metadata group stayed without a leader.

**Cause.** A shard without a source ended the whole plan.

A shard whose only copy is a damaged file of the backup has the same effect.

**Not fixed.** Commit eb291a3 skipped such a shard with `--discard-damaged`. On real processes, a later `recover` restored it from a backup or from returned nodes. A second check by a model then let the recovered shards take writes that forked from those of the lost nodes.
When those nodes returned, the two histories of one shard ended every plan, so no command reached the intact replicas of the skipped shards. `status` did not show their stores as kept either. The refusal changes nothing and keeps that return possible, so the commit was reverted.

A fix must also skip a serving shard with two histories, and report the stores of a skipped shard as kept.

**Test.** `test/repro/lost_shard_blocks_recover.py` and `test/repro/damaged_backup_file_blocks_recover.py` are expected failures.

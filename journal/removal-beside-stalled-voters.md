---
kind: bug
area: fleet
status: current
---
# A removal left a majority that took no writes

**Found by** an independent check by a model. Two of five disks were full, and `set-replicas 3` removed a healthy voter. About 23 of 32 writes failed from then on, and no further change could commit. Two voters that waited for snapshots had the same effect.

**Cause.** The leader counted every connected voter within 128 entries toward the remaining majority. In a quiet shard, that includes one that takes no entry.

**Fix.** A voter does not count if it needs a snapshot, is excluded, or is low on space while a majority has space. After a refusal, the controller tries the next surplus voter, because the one that takes no writes may have to leave first.

**Why it is safe.** The leader only refuses more removals, and every surplus voter was already a legal choice. A voter that takes no writes can be removed whenever the others are a majority.

**Cost.** A shard keeps its surplus voters while most of its new placement is full or waits for snapshots.

**Test.** `TestReplicaCount_ThatFallsKeepsAMajorityThatTakesWrites`, with the mutations `removal_counts_full_disk`, `removal_counts_pending_snapshot` and `refused_removal_is_repeated`.

---
kind: bug
area: storage
status: current
---
# A checksum delayed the purge of other shards

**Found by** an independent check by a model, as the rest of [an earlier bug](purge-waits-for-other-shard.md).

**How it showed.** While one shard's checksum took two minutes, a value that was erased in another shard stayed in the tables beyond two purge intervals of 20 s.

**Cause.** The checksum's iterator pinned the tables of all shards, also while it waited for a slot. Only that of a shard with runs detached.

**Fix.** Every checksum detaches before it waits. The earlier attempt had failed because the detached reader bypasses the block cache, met a damaged table of several shards, and condemned the store.
Such damage now fails only the checksum, like the verification of files. That also covers shards with runs, where a scrub, which runs on all voters at once, could condemn each store with such a table.

| Option | Verdict |
|---|---|
| Skip the tables of several shards | Nothing proves that they have only state keys. Earlier releases compacted before they knew all spans |
| Detach only if no such table overlaps the shard | The bug would stay on new nodes with over 256 shards |
| Tolerate that damage in snapshots too | A leader with it could never send a snapshot, and nothing would replace its store |

**Cost.** A checksum no longer uses the block cache. Its speed was not measured.

**Tests.** `TestPurge_WaitsForNoSlowChecksumOfAnotherShard` was an expected failure. `TestFileVerification_FailsForADamagedSharedTableAndKeepsTheStore` is unchanged.

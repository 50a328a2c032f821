---
kind: bug
area: damage
status: current
---
# Overlapping damaged blocks were not repaired

**Found by** an independent check by a model, on real processes.

**How it showed.** Each of five replicas had one flipped bit, in another record of another flush. Every record had four intact copies, but all five replicas stayed damaged, and `backup` failed.

**Cause.** A source streamed its records only up to its first damaged block. A block of level 0 is sparse and can span the whole shard, so all five stopped at the same key.

**Fix.** When no source can continue, the repair asks each for a page of 1 MiB: the newest readable version of each key, whether a damaged block may hide a newer one, and the gaps. A gap bounds a damaged block by key and by log index.
The repair merges the pages, and then tries to stream again. A page comes from the cursors of the salvage, under the shard's lock.

**Why it is safe.** The repair installs the lowest state among its sources, and the replica's memtable or log has every later change. So only keys whose last change is at or below that state matter, and every source has applied that change, at some index x.

- A replica stores the change in its memtable, in the table of the flush that covers x, or in a table from a compaction, a rewrite or an installation. Only a flush's table gets an index range: from the state of an older table to its own. Every other gap covers all indexes.
- A replica without a gap at the key and x can therefore read the change, or has dropped the key as deleted or expired. Its newest readable version is right.
- The merge stops at the first key where the gaps of all pages share an index. Before that key some page is right about each key, so each live record is in a page.
- The merge takes a version that no damaged block can hide, or the one on which all pages agree. Otherwise it stops.

| Option | Verdict |
|---|---|
| Take the union of the readable records | It silently drops a record that is damaged on all replicas, and revives one whose tombstone is |
| Rebuild the damaged table's Bloom filter from the union, to confirm it | A missing key passes once in 100 times |
| Search for the flipped bit | It uses up the only checksum, and does nothing for a damaged sector |
| Bound a compaction's output by the sequence numbers of its neighbors | Pebble sets them to 0 in the last level, and an excise lets parts of a flush pass each other. Blocks of those levels are narrow, so they rarely overlap by chance |

**What remains.** Blocks that share keys and indexes on all running replicas stop the repair even if no record was in all of them. Nothing readable tells that case from a loss.
A key on which the replicas disagree stops it if each one's Bloom filter matches the key. A lookup of that key fails on every replica too, and a put ends both.

**Cost.** A blocked repair fetches up to 1 MiB from each source per attempt, which delays that shard's flush there for the read. A release without `ReadRepairPage` contributes no page.

**Tests.** `TestBitFlips_InOverlappingBlocksOfAllReplicasAreRepaired`, and the `TestMergePages_` tests, which compare 300 merges of randomly damaged replicas with a model.

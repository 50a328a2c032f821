---
kind: bug
area: backup
status: current
---
# A restore is silent while it omits records

**Found by** an independent check by a model, on real processes. The code is that of `992f56b7`.

**How it showed.** `restore --shards 4` of one shard of 48 MiB, from storage with 3 MiB/s per connection, failed in every attempt with "the snapshot transfer made no progress". At 100 MB/s that is a shard of 1.4 GB.
A plain restore of an archive failed too, if its log had erased a large partition.

**Cause.** The command reads the whole parent for each child, and sent nothing while it omitted the records of other children, or deleted and expired ones. A node aborts a stream after 10 s without a chunk.

**Fix.** A derived snapshot has at least one chunk for each chunk of its source, so the receiver sees the source's progress. Counting the omitted bytes would not have sufficed, because the split of a merged snapshot
receives no record where the merge has omitted them. A keepalive on a timer would hide storage that hangs.

**Cost.** One message of about 15 bytes per omitted 256 KiB. No reader refuses an empty chunk, so the format is the same.

**Test.** `TestMerge_SendsAChunkForEachReceivedOneWhileItOmitsRecords`. Both cases of the check's script pass.

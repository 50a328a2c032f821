---
kind: decision
area: storage
status: current
---
# Erasing a partition

**Problem.** After a customer's keys were deleted, the repeat of an old request still returned the deleted IBAN from its stored result, and a deleted
value was on four disks seven minutes later. Nothing bounded that time: an idle log is never reused, and a rewrite starts only at a fifth of dead bytes.

## The logical erasure

| Option | Why not |
|---|---|
| One entry with all deletions | An entry is bounded, and a partition is not |
| A range tombstone | A partition is no range, because any text can precede its tag. Repair, the feed and the archive also need absolute records |
| Batches without a fence | A reader sees half, a crash leaves half, and an `on_expiry` between two batches creates the balance again |
| **A fence in the applied state, then batches** | Chosen. One length check per request when no erasure runs |

The steps are sweeps, which timers already had, and alternate with those. Each scans the partition's slot, which is 1/65,535 of the cluster.

- The first version answered when the fence had committed. That breaks strict serializability: a transaction that prepared before the fence can be
  decided after the answer, and must still be ordered before the erasure. So the answer follows the last step.
- The first steps had 128 KiB whatever the log's segment size, and the simulation's check of the log budget failed. They now take the entry size limit.
- Steps of 16 KiB instead of 256 KiB took 7.7 to 8.3 s for a million records instead of 2.7 to 2.9 s. The worst second of other transfers had a p99 of
  89 to 117 ms instead of 151 to 160, on a busy host where idle seconds reached 60. That gain is within the noise, so the large steps stay.
- A home with votes that waited behind a fence could block another erasure through its intents, and that one the first. It is refused instead.
- A stored result keeps its fingerprint. Without it, another request under the same key would be told "applied".
- The results of sessions name no partition. A slot in each would cost every write two bytes, so the purge waits for their expiry instead.

## The bytes

| Option | Why not |
|---|---|
| Purge at once | A shard of 4 GB is copied five times per erasure. Dropping the newest log entries gives the feed and the archive a gap on every replica |
| A due time per shard | 167 shards would shorten a node's log 167 times a day |
| An age limit for all log entries | It shortens the history of clusters that never erase |
| **Rounds per node** | Chosen. One rollover at the start, and one copy per affected shard and interval |

With an erasure in every shard every day, a node with 133 GB copies 1.5 MB/s at 24 hours, and 37 MB/s at one hour, against about 10 MB/s of other writes.
Those figures are computed, not measured. A node that gave up a replica never sees its later erasures, so a removal starts a round too.

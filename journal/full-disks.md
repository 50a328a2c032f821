---
kind: decision
area: space
status: current
---
# Full disks

## Problem

Five nodes on ext4 file systems of 160 MiB (145 MiB usable, `--log-segment-size 2MiB`) were filled with 32 KiB tokens with a TTL of 30 s. Writes stopped at 115 MiB, of
which 105 MiB were in the memtables and, a second time, in the log. The flush did not fit, so the log could not shrink, and expiry follows the flushed time. Deletes timed out as `throttled`,
`status` said healthy, and no write succeeded in the next 80 s. The only limit was the engine's, at 1/64 of the disk, and it stopped the flush that was the way out.

With the reserve the same run took 107 MiB, served deletes, `backup` and `export`, and accepted writes 33 s after the fill had ended. On 400 MiB with the default segments and no TTL, `node add` of a sixth node ended
the refusals within 5 s.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who decides? | Each node measures every 100 ms and sets two bits in its frames. Each replica combines them at its tick, so a request tests one flag | A logged state needs a format version, and a write at the moment when writes are the problem |
| Which writes grow? | Any put or increment | Admitting overwrites: in a log-structured store they grow until a compaction, and they store idempotency records |
| Which code? | `overloaded` | With `unavailable`, the Go client keeps the calls until their deadline, where they fill its window ahead of the deletes. Older clients would also drop their leader |
| Is the reserve a file? | No | A preallocated file protects against other programs, but someone must decide when to release it and how to get it back |
| One full follower? | It is *excluded*: it takes no entries while a majority has space | Refusing writes lets one small disk stop a shard. Letting it take entries ends at 0 bytes, where it can neither flush nor install a snapshot |

An excluded replica's time stands still, so its records never expire, and the entries that it lacks only add data. Its way out is a snapshot.

## What went wrong

The first version passed one seed. With 24 values of `REPLAY_SEED` on disks of 6 MiB, more than half failed. Each cause was a way to lose the last free bytes.

| Cause | Fix |
|---|---|
| A compaction of level 0 spans shards and did not fit. Its backoff of up to 16 s also delayed the rewrites | After `ENOSPC`, shards are rewritten one at a time, which flattens level 0 too. The reserve holds one shard |
| A snapshot for an excluded replica was larger than what it replaced | It must not grow the replica |
| A full replica takes up to 512 KiB at the start of a term | Not while it is excluded |
| The workspace did not count toward exclusion while maintenance ran, so that a rewrite would not cause one. Maintenance ran all the time | It always counts. Instead no exclusion begins in a shard that refuses writes |
| When an exclusion ended narrowly, the catch-up took 900 KiB of log in 200 ms | The log's room is limited to half of the spare space per measurement |

Before that last fix I tried a margin of three ticks at the recent write rate. It cut the failures from 6 of 30 to 1 of 36, but no past rate predicts a catch-up. The limit replaced it, at no cost per
append, because it lowers the headroom that the log already checks.

On real processes the first version refused writes briefly at 47 of 108 MiB: the log held space that the running flush was about to free. Droppable segments now count as free while the flush fits,
and the first refusal came after the last accepted write.

Nothing counts overwritten versions, so a disk could be full of them with no rewrite due. The flushed bytes since a shard's last rewrite bound them. While space is short, a quarter of the shard's size starts a rewrite,
which limits the extra writes to four times the flushes.

## Left open

Deletes with idempotency keys, or of absent keys, can use up the reserve. See reserve-used-up.md for that, and for the snapshots of large replicas.

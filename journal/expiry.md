---
kind: decision
area: space
status: current
---
# Reclaiming expired records

## Problem

A quarter of the writes create a token with a TTL between a minute and a day: 7,000 per second on each node, about 39 of the 65 bytes that a node flushes per write. Tokens share their account's hash tag, so they are interleaved with balances and holds that never expire. Pebble has no compaction filter.

## Options

Bytes are table bytes per replica write, from `bench/engines`. `engine-compaction.md` describes the method.

| Option | Cost | Evidence |
|---|---|---|
| Never reclaim | 60 bytes at small size, and unbounded space | Measured |
| **Expiry index:** a second key ordered by time, and a sweep that writes a tombstone per token | The index entry and the tombstone pass through flush and compaction, and so does the dead token until its tombstone meets it. A correct sweep must also look up each token, which may have been overwritten, on every replica: 0.25 lookups per write at 15 µs or more, twice the engine's whole write cost. | Measured only in the conventional engine, and without those lookups: 170 to 280 bytes at small size, 640 at 20 GB |
| **Expiry buckets:** the key starts with a time bucket, which is excised whole | Reclaiming is free. But a lookup does not know the bucket and must probe each live one (16 or more for 6% of space overhead), scans must merge them, and a key that changes its TTL needs a tombstone in its old bucket, which a follower cannot find without a read. | Calculated: about 200 bytes at 20 GB with short TTLs (65 flush, and 26 bytes of account records compacted 5 times). No gain with long TTLs, where the buckets need compactions of their own. |
| **Rewrite:** copy a shard without its expired records and swap it in with `IngestAndExcise` | No index, tombstone or lookup, and no change to the key format. It copies the live data, (1-p)/p bytes per expired byte at a threshold p, but that copy is also the last level's compaction. | Measured: 78 bytes at small size, 270 at 21 GB |

The rewrite was chosen. Buckets would write less for short TTLs beside large permanent data, but would slow every lookup and need reads on followers.

## Knowing when to rewrite

| Estimate | Result |
|---|---|
| A table property | Not possible: compactions do not pass values to property collectors. |
| Sampling | Not built. Within a slot, keys sort by name, so a sample from its start is biased, and a whole slot is 90 MB on a node of 667 GB. |
| **A histogram in the state key** | Each flush adds its records' sizes by expiry time, in buckets of at most 1/16 of the remaining TTL. It is written anyway, atomically with the data, and costs no reads. |

The histogram overestimates when a record with a TTL is overwritten. That can only cause an early rewrite, and at most one per threshold's worth of flushed bytes. A deletion counts only its key's size, so the space of large deleted values waits for ordinary compaction.

## Threshold

Small size, one run each, on a shared machine. CPU is per replica write and includes about 0.6 µs of workload generation.

| Threshold | Expiry bytes | CPU µs | Mean table size, MB |
|---|---|---|---|
| 15%, at least 1 MiB | 61 | 2.9 | 591 |
| 25% | 55 | 2.8 | 581 |
| 40% | 16 | 1.9 | 801 |
| **20%, at least 2 MiB** (16 KiB blocks) | 37 | 1.8 | 680 |
| 20%, at least 3 MiB (16 KiB blocks) | 29 | 1.6 | 828 |

A small shard gains most from a high threshold and a large one pays most for it in space, hence a percentage with an absolute floor. At 21 GB, 20% costs 122 bytes. The 15% setting cost 179 in a model of one eighth the size.

## Discarding values in compactions

On a real cluster, most of what compactions copied had already expired: a token lives 2 minutes, and waits up to 8 in level 0. It was then copied by every compaction until a rewrite removed it, at four cold bytes per expired byte.

Pebble has no compaction filter, but it calls the merger for every merge operand, and tells it whether it is a compaction above the last level. So a flush writes records with a TTL as operands.

| Option | Result |
|---|---|
| Drop the operand, through `DeletableValueMerger` | Dropping exposes an older record of the key, so the leader marked creations in the log entry and the memtable. It wrote the least. **Pebble v2.1.7 panics** if a tombstone follows a dropped operand ("skip=true, but iterator is at iterPosNext"): its compaction iterator does not reset its position. Two servers crashed within 2 minutes, while the benchmark, which has no tombstones, passed. The code is `bench/engines/patches/drop-expired-records.patch`, for `7e5e090`. |
| **Empty the operand's value** | The key stays and still hides older records, so it needs no mark and no change to the log. Only the key is left for the rewrite. |

The model of `engine-compaction.md` (3 GB of tables, a TTL of 15 s), on 4-core virtual machines, in bytes per write. Flushes wrote 70 to 71 in every row.

| Expired records | Base level | Runs | Compaction | Expiry | CPU µs |
|---|---|---|---|---|---|
| Rewrite only | 32 | 3 | 113-114 | 124 | 4.8-5.6 |
| Rewrite only | 8 | 1 | 106 | 120 | 4.8 |
| Emptied | 32 | 1 | 135 | 44 | 9.0, on a slower machine |
| Emptied | 8 | 3 | 95-98 | 43 | 6.1-6.6 |
| Dropped | 8 | 1 | 92 | 0 | 4.3 |
| Rewrite only, TTL of 800 s | 32 | 1 | 162 | 138 | 5.4 |
| Emptied, TTL of 800 s | 8 | 1 | 163 | 112 | 6.2 |

`data-size.md` has the gain on a cluster. The costs:

- **CPU.** More keys are stored between rewrites, so the model's writes cost 0.5 to 1.8 µs more, and its lookups, with a nearly cold cache, 215 to 253 µs instead of 129 to 162. At full size neither differed (4.5 against 4.4 µs, and 238 for both). On the cluster, lookups were 24% of the profile instead of 22 to 23%, and compactions 5% instead of 10%.
- **Small shards gain nothing,** since a rewrite comes before their first compaction. With 700 MB of tables, both wrote 80 bytes, at 2.4 to 2.6 µs, in three alternating runs. Each pair differed by 0.03 to 0.2 µs against the operands.
- **Reading an operand continues through all older tables.** With 7 tables in level 0 and cached blocks, a key with one version took 19 to 24 µs instead of 11 to 14, and a key with seven took 36 to 39 instead of 5 to 6. A shard therefore writes no operands while it reads such records. `payments` does not, so this rule does not affect the figures above, which predate it.

## What went wrong

- **Starvation.** At first, compactions had priority whenever level 0 was deep. Under a saturating load expiry then wrote 10 bytes per write instead of about 100, and 2.5 GB of data grew to 5 GB. The two now alternate.
- **A measurement that was too good.** The first run at 20 GB showed 74 expiry bytes per write. It had ended before the colder shards' first rewrite. A cycle takes about 200 million writes, so the reported run has 360 million.
- **A full disk stopped expiry,** because only a flush triggered it. The first refused flush now checks every shard, at a quarter of the threshold. Records that expire later stay until a flush advances the shard's flushed time.
- **Readers missed live records** during a rewrite: see `engine-pebble.md`.

A record that has expired by its flush is written as a tombstone, since an older value of its key may exist. Proving otherwise would cost a lookup to save 20 bytes.

## A test that raced with a compaction

`TestExpiry_CountsOnlyKeysWhenCompactionDiscardedValues` failed 104 of 192 runs under the race detector. It expects a rewrite after a second batch expires, and
a compaction presumably discarded that batch first. The batch is now written as plain values, which no compaction discards, and 192 of 192 runs pass. Its
assertions are unchanged, but it no longer expires a second batch of operands. This edit has had no second reader.

## Space that did not follow the live data

With TTLs under a minute the disks grew for over four minutes, and an idle cluster freed nothing. There were five causes.

| Cause | Change | Added writes at peak |
|---|---|---|
| The log grew to its retention budget | See `log-bytes.md` | Fewer |
| A shard waited for 2 MiB of expired records, which takes `payments` 6 minutes | Two thirds of a small shard are enough | At most half a byte per freed byte, in shards under 3 MiB |
| A rewrite paused for 15 times its duration, also if it only dropped records | The pause counts only the share that was copied | None |
| A deletion counted only its key | A flush looks up at most 16 deleted and 16 expired keys, and extrapolates | The rewrites that those deletions are worth |
| Without writes, shard time stood still and nothing flushed | Each audit checks the idle shards, and their leaders log the time | None |

A flush by age alone would have been simpler, but it writes a table for nearly every write of a quiet cluster. The mean record size instead of lookups would miss large values among small ones.
Overwritten versions are still not counted: a compaction discards them without telling how many, so the estimate would start rewrites at peak.

Three real processes with 16 shards and log budgets of 64 and 512 MiB, one run each. The figures are one node's MiB.

| | Before | After |
|---|---|---|
| Tables, 25 s after 150 MB were deleted | 133 | 0, within 10 s |
| Tables, 25 s after 150 MB more had expired | 266 | 0, within 5 s |
| Tables during 100 s of `authorize` at 1,000/s with a TTL of 20 s, and 25 s after it | 47-62, and 51 | 48-61, and 0 |
| The log at the end | 512 | 80 |

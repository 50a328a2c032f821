---
kind: decision
area: storage
status: current
---
# Records that expire, stored apart

## Problem

A real caller puts an idempotency key on every write and keeps it for 24 hours: 2.4 billion records per node at peak. They passed through every level beside the balances, were copied by
the expiry rewrite, and each new key searched the tables. A stored response of `authorize` was written three times. No benchmark had reached that steady state.

## Method

`bench/engines` now runs a few of a node's 167 shards, and divides the accounts and the budgets in proportion. Each shard keeps its real size, flush size and retention, so its tree is as deep
as on a full node, and two days of shard time take 5 to 12 minutes. Shrinking the retention instead would have changed the number of flushes per lifetime, which decides the merges.
Figures are bytes per replica write, of one run each, on a shared machine. "With log" adds an assumed 222 bytes for `payments`, 270 with keys, and 2,486 for `authorize`.

    engines -dir D -workload keyed -shards 1 -accounts 111000000 -warmup 25h -duration 24h -lookup-sampling 200 -cache-size 4928307200 -filter-budget 7516192768

The conventional engine had `-variant wal -memtable-budget 536870912 -level0-depth 8 -base-level-factor 1`, the best level sizes of [earlier runs](engine-compaction.md). It is an engine without a
log or leaders, and its tables are scaled to 256 KiB.

Real clusters of three nodes check the model where they can reach the steady state:

| Load | Cluster: flush, compaction, expiry | Sum | Model | Sum |
|---|---|---|---|---|
| `payments`, 1.1 million accounts, minutes 10 to 20, `5a1ddf9` | 55, 1, 34 | 90 | 63, 0, 41 | 104 |
| The same with this change. Its log synced 2.3 times as often, for an unknown reason, so it flushed 1.8 times as often | 58, 15, 20 | 93 | 63, 0, 30 | 93 |
| `authorize`, TTL of 3 minutes, minutes 5 to 11, with runs | 2,230, 176, 33 | 2,439 | 2,222, 81, 58 | 2,361 |

No cluster has run for a day, so the rows with 24 hours have no such check.

## Results

A key on every write, a retention of 24 hours, and 222 million other keys per node:

| Engine | WAL | Flush | Compaction | Expiry | Merges | Engine's total | With log | Table reads per new key | CPU µs | Tables per shard, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| **Runs** | 0 | 152 | 209 | 38 | 137 | 539 | **809** | **0.0004** | 12 | 1,243 |
| Main keys only (`-variant noruns`) | 0 | 151 | 894 | 306 | 0 | 1,355 | 1,625 | See below | 21 | 1,255 |
| Double logging | 308 | 256 | 1,589 | Included | 0 | 2,190 | 2,460 | 1 | 43 | 1,793 |

The filters took 2.6 bytes per live record, with 23 runs per shard. The key filter of the main keys is built only after enough lookups, so this comparison of reads has every lookup, 6 hours and 1.1 million accounts.
The data is then 275 MB per shard, and a tenth of that is the memory budget.

| Engine | Memory for filters | Engine's total | Table reads per new key |
|---|---|---|---|
| Main keys only | 1/24 of the budget, about twice the default | 880 | 0.998: the filter does not fit |
| Main keys only, with a cache so large that the filter fits | 1/4 | 914 | 0.15. It fills up, and each new one needs a scan |
| Runs | 1/4 | 290 | 0.011: some filters are narrow |
| **Runs** | **1/3** | 290 | **0.004** |

`authorize` with a TTL of 3 minutes, and `payments`:

| Load | Setting | Flush | Compaction | Expiry | With log |
|---|---|---|---|---|---|
| `authorize` | Main keys only. A real node's paced rewrites fell behind, and wrote 2,275 | 2,197 | 0 | 7,026 | 11,735 |
| | **Runs** | 2,222 | 81 | 58 | 4,887 |
| | Runs from 128 bytes, rewrites from 3 MiB, level 0 of 24 | 2,226 | 73 | 41 | 4,863 |
| `payments` | Rewrites from 2 MiB | 63 | 0 | 41 | 328 |
| | **Rewrites from 3 MiB** | 63 | 0 | 30 | 316 |
| | From 2 MiB, and tokens of 100 bytes in runs | 70 | 8 | 12 | 315 |

Small tokens gain nothing from a run at that TTL, and would cost a file per flush, so the threshold is 256 bytes. **`authorize` misses its target of 4,800:** the cluster's 2,439 and the same log come to 4,925.
With a TTL of 24 hours its responses are merged once, which adds their size again. That was not measured.

The main keys are now the largest part. With 222 million keys and no idempotency keys, compaction and expiry wrote 371 bytes at the default base level of 2 budgets, 286 at 1, and 236 at 8. The number of levels
changes in steps, and [a cluster](engine-compaction.md#shrinking-the-base-level) had preferred 2 to 4, so the default stays until a cluster decides.

## Design

| Question | Options | Choice |
|---|---|---|
| Where runs live | A second database, or files of our own, would need a second commit, and their own cache, scrub and damage tracking | A key range per run, at the end of the shard's span. The flush stays one ingestion, and an installation still replaces one range |
| Which version is newest | The order of the runs would allow only adjacent merges, and drops in order | The latest expiry, which every change of an idempotency record raises |
| Records that can be overwritten or deleted | A follower cannot know without a read whether an older version exists, so dropping a run could reveal one | A stub under the main key. It costs what a tombstone would, and leaves the main keys the only authority |
| Mixed retentions | A run per class of lifetime means more files | One run, which is copied once half has expired |
| Filter | A lookup tests over 20 runs. By calculation, Bloom filters with one cache line per key need about 20 bits for 0.005 in total | Binary fuse filters of 16 bits, from a library. Their low bytes are a valid filter, so a tight budget has a middle step |
| The list of runs | In the state key, damage to that key would hide them from a repair | The bounds of the tables |

## What went wrong

- A new key must also be absent from the main keys. The first version searched them after each start, which reads a block per slot and level, and found damage before three fault tests had arranged for it. The state key now stores the result.
- Filters were first loaded by the thread that merges, so one paced merge could leave a restarted node without them. They have their own thread, and the node declines leadership until they are loaded.
- A merge first paused by its own backlog. After a rebuild all shards need a long copy at once, which would have delayed every other merge for hours. The pauses now follow the time that the shards have waited.
- A race test stalled an increment by the table read of its idempotency key, which no longer happens. It now reads a data key that is not cached.

## Dead records under main keys

A queue in a large shard kept its tombstones, because they never reached a fifth of the shard, and overwritten records were not counted at all.

| Option | Result |
|---|---|
| Look up a sample of each flush's keys | Cold reads on every follower at peak, and it misses large values that small ones replace |
| Rewrite an idle shard whose level 0 is large | It also rewrites after plain inserts |
| **Let walks report what they pass** | No added read. A scan gets its dead range rewritten, and the daily scrub measures the overwritten bytes |

## Many tables

With 84,168 tables of one record each, a start took 1.3 s from the page cache and 53 MiB of heap, a flush 2.6 ms, and a rotation of the MANIFEST 17 MB once in the first 1,000 flushes, with 59 ms as the slowest of those.
Every excise called `SSTables`, which takes 10 ms and allocates 21 MB at that size. With runs there is one per flush, so it now lists tables only after an error, and a detached view visits only those of its range.
Runs count toward the size of Pebble's last level, from which it derives the other levels' sizes, so overwritten main keys can take up to about a tenth of the runs' size until the scrub finds them.

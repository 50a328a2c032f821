---
kind: bug
area: damage
status: open
---
# A repair by merged pages ignores the snapshot rate

**Found by** an independent check by a model, on real processes. It came with the [merge of pages](overlapping-damage.md), and is open.

**How it showed.** Three replicas of a shard of 20 MB had overlapping damaged blocks. A repair received 19.8 MB/s under a `--snapshot-rate` of 1 MiB/s.

**Cause.** `readRepairPage` and `fetchPages` wait for neither limiter. A sparse block can span the shard, so each replica can fetch all of it from each replica.

**What was tried.** Both sides charged each page to their limiter. A page had at most one second of the rate, and the timeout of a stream's chunk. Real processes, with the same shard and rate:

| Build | Writes to the shard | Result |
|---|---|---|
| With the limit | None | 1.06 MB/s. In a second run, no repair had ended after 50 s |
| Without it | 200 KB every 30 ms | A repair at 54 MB/s, and no write took 3 s |
| With the limit | The same | Writes failed for 30 s, until the first repair ended after 32 s |
| With the limit, second run | The same | Writes failed for 55 s, and no replica was repaired within 130 s |

A repair holds its replica's flushes. In a merge all replicas are being repaired, so the shard takes no writes once their memtables are full. Why no repair ended in the last run was not found.
A guess is that a full replica falls behind its sources, so that `acceptState` refuses their pages, and its repair starts again.

**Decision.** The change was dropped, because it replaced a burst of traffic by an outage of the shard's writes. A fix first needs a repair that lets its replica flush, or replicas that take turns.
A shard that is large enough may have the same outage without the limit. That was not measured.

Turns alone would not suffice, by the code: each page is at its source's latest index, which `acceptState` makes the target apply. Under a limit, a shard with steady writes fills the held memtable before the last page, and the attempt starts again.
A limit that ends once the memtable fills would hold only for shards with few writes, and would leave the others less room. Neither was built.

**Test.** `test/repro/merged_repair_ignores_snapshot_rate.py` is an expected failure.

Its first version sometimes ended with "no replica was repaired", in 1 of 44 runs that reached the damage on a busy host. Its preload ended about when level 0 was compacted, so a flipped bit could hit a compacted block.
That block's gap covers all log indexes, and the next flush's gap starts at 0, so the gaps of all replicas shared an index, which [stops a repair](overlapping-damage.md). A shorter preload moved the compaction, and failed in 2 of 3 runs.
The script now flushes values until each of the last five has its own table on every node.

The script also passed if a busy host held the repair below 2 MiB/s. Six runs on one core came within a factor of two of that. A quarter of the data at a quarter of the rate leaves four times the margin.

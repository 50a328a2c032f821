---
kind: decision
area: storage
status: current
---
# Purging what other partitions have read, and a compaction between two chunks

Both were left open by [an independent check](check-of-runs-erasure-and-upgrade.md).

## Foreign results

**Problem.** A write whose first operation is in partition H, and which gets a key of P or fails a comparison with its value, stores that value in H's result.
H's nodes see no erasure of P. On an idle cluster their log kept the value for good.

| Option | Why not |
|---|---|
| Remove the value from H's result at the erasure | A result names no keys, so every erasure would scan a day of results in all shards |
| Store no such value | A repeat must return the first result |
| Announce each erasure to all shards | It needs a durable broadcast. A failed vote holds no lock, so its value can reach H after the announcement |
| **H's entry marks the result, and its nodes purge it after its expiry** | Chosen. It is the rule for removed replicas: who cannot see an erasure assumes one |

The cost is one rewrite per interval for a shard with such results, and a log of one to two intervals, also in a cluster that never erases.
A transfer has none, because an increment in another partition returns nothing.

- The mark moves the shard's erasure end, so the rounds are unchanged. A count beside it starts a round for a result that expires before that end.
  Adding 1 ms per result instead would put a hot shard's end days ahead.
- An outage does not count toward a retention, so each entry with a new lag moves the end again.
- A session in the table lives as long as its client writes, so such a result gets a session record, which has its own expiry.
- An import and a prolonged grace period log a result without its operations. Any value after the first operation then counts.

## A compaction between two chunks

Reproduced in `TestRewrite_KeepsNoOldVersionAfterACompactionBetweenItsChunks`: the compaction wrote one table across the rewrite's position, the next chunk divided
it, and its clean half kept the file.

| Option | Why not |
|---|---|
| No compaction during a purge | Flushes of all shards would wait for the copy of one |
| A second pass | It doubles the copy |
| **Compactions end a table at the position** | Chosen. They already do at the end of a shard |

## A removal that has failed

The simulation of erasures under faults now searches all files for the erased values at its end. Three of the first 240 seeds found some: one removal of an obsolete table had failed, nothing
repeated it, and the purge waited for that file until the node's next start, with all later rounds behind it. A staged table, a salvaged one and a log segment could stay likewise.

The engine now remembers such paths. A purge repeats their removal, and fails if it cannot, so that the other shards go on. The log keeps such a segment in its list. With that, 195 fresh seeds left no value.

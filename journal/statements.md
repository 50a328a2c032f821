---
kind: decision
area: api
status: current
---
# Appends, reverse scans, checks and resolve

**Problem.** A statement needed a compare-and-set on a sequence number, which slowed a hot account from 6,287 to 131 entries per second.
A caller could repeat a write with an unknown outcome, but never give it up.

## The digits of an append

| Option | Result |
|---|---|
| A counter record per prefix | One more write per append, and a new record kind in exports |
| Time | It can be set back |
| The record's version | Chosen. Failover, restore, import and `recover` already keep it growing |

A caller can put a key with digits that the counter has not reached. The obvious lookup of the candidate key never ends on a hot shard, because other
writes take the version during the fetch. Reserving a distant version would consume the gap that a restore relies on. So the filter answers first, and
otherwise one seek returns the next stored key. Every version below that is then free, however far the counter has moved.

## Reverse scans

Pebble's `Prev` sees a key's versions from the oldest, so a pause after a tombstone does not mean that the key is deleted. The cursor shows the key's
successor as deleted instead. That keeps the bound on dead records per step, and is why `end_before` may have 1,025 bytes.

Three nodes on one shared host, one Go client, the newest 50 entries, three rounds of 1,000 scans each:

| Entries under the prefix | Median | p99 |
|---|---|---|
| 100 | 0.42 to 0.44 ms | 0.70 to 2.1 ms |
| 10,000 | 0.42 to 0.43 ms | 0.67 to 1.7 ms |
| 2,000,000 | 0.51 to 0.52 ms | 0.77 to 2.3 ms |

On the same cluster, 256 callers made 67,900 transactions per second of an increment and an append on one account, in one run of 1.5 s.

## Resolve

A cancellation is an idempotency record that matches every fingerprint, so nothing new has to be stored, exported or expired. A stored result names
neither its keys nor its operations. Any text can precede a partition key, so no prefix but the empty one proves that a caller may read the result,
and other callers get the outcome alone. Adding the keys to every record would cost all writes bytes.

## Earlier releases

A node of `9b471f3` refuses an unknown operation type, and a condition or TTL on an increment. It ignores unknown fields. So `IncrementRequest`
has no new field, and a scan's response confirms `reverse` and `end_before`, which suffices for a read.

---
kind: check
area: storage
status: current
---
# An independent check of runs, erasure, upgrades and recover

## Method

A model that had written none of the code read it against the manual, and then ran three to six node processes with memtables of 4 MiB. Each client compared
every get, scan and repeated request with its own model of values from 10 to 4,000 bytes, with TTLs from 2 s to 1 h, overwrites, deletes and erasures.
Others sent transfers with bounds, holds that raced with their expiry, and reads of all balances.

| Tried | Result |
|---|---|
| Kills of one, a majority and all nodes, pauses, wiped disks, and 13 replacements of a node; then a restore into twice the shards, and an export and import | No wrong answer |
| Overwritten table bytes on two nodes, and on all five, 24 times each | No wrong answer, and each replica was repaired |
| Disks filled with large values that then expired, were deleted or were erased | Writes resumed within seconds |
| A limit of 256 open files, with 1,100 tables, backups and checksums | At most 120 were open |
| Transfers from 3,100 callers on 96 accounts, transactions of 4 MiB, and a build with the race detector, each under kills and pauses | The books balanced, and there was no data race |
| Erasures of up to 37,000 records beside transactions and `on_expiry` in that partition | No read saw half of one |
| A search of all files for erased values: idle, under kills, after moves, on full disks, and in sessions | None, except as below |
| A rolling upgrade from `9b471f3` with both clients, kills, wiped disks and a rollback | No wrong answer. Twelve early uses of new features were refused |
| Data directories, backups and exports that each of the four earlier releases had just written | Every record and stored result was intact |
| `recover` of a copyset from a survivor, a lagging survivor and a backup, under transactions and holds | Listed parts committed or waited as reported, and each hold was refunded once, after `resume` |

## Finds

**A purge kept the stored results from before the upgrade.** An erasure overwrites a stored result, and from format version 5 that version goes to a run.
The old one stayed under its main key, where the rewrite took it for the newest, until its retention ended. A salvage, and a snapshot on a full disk,
also leave results under main keys. The rewrite now drops such a record if a run has its key. That costs a filter lookup per result that is still under a main key.

**Results in other partitions outlast their retention as bytes.** If a transaction's first operation is in another partition, the nodes of that shard see no erasure, and
start no purge. On an idle cluster their log still had the value after the result had expired. Removing it would need a purge on every node, so the manual now states this limit.

## Not reproduced

A purge replaces a shard in chunks. A compaction between two chunks could write an erased value, whose deletion is in a higher level, into a table that
spans their boundary. The next chunk would then divide that table, and keep its file. This was found by reading the code.

## Not tried

Power loss and wrong clocks on real processes, TLS, and shards above a few hundred MB.

---
kind: bug
area: storage
status: current
---
# Pebble at 84,000 tables

A node with 667 GB has about 84,000 tables. The measurement installs 503 tables of one record in each of 167 shards,
reopens the engine, and times its calls on a busy machine. Each figure is the median of one run.

| Call | Before | After |
|---|---|---|
| `VerifyTables` of one shard, one call | 7.2 s | 0.18 s |
| `Flush` | 16.8 ms, 814 KiB allocated | 2.1 ms, 200 KiB |
| Pebble's `Metrics` | 9.0 ms | 3 µs |
| Pebble's `SSTables` of one shard | 9 ms, 21 MB allocated | Unchanged |

## The scrub

`SSTables` allocates for and visits all tables, whatever its key range. The scrub called it once per table, under a view,
to skip replaced ones. It now reads each file without a pin, and lists the tables again only after an error. That is enough,
because an obsolete file never becomes live again. An erasure, an excise and a repair page still list the tables once or twice.

## The flush

The first guess was that `Metrics` is linear by design, and that the engine should read the few counters from private fields.
But Pebble caches its sums per B-tree node, unless a table below lacks statistics. With `DisableTableStats` that is every
table of an earlier process, so only a restarted node was slow. The compaction picker uses the same sums under the same
mutex, and would have stayed slow. The engine now marks the empty statistics as valid. In Pebble v2.1.7 they then count as 0
wherever invalid ones did, apart from range keys, which the engine never writes.

## Descriptors

`MaxOpenFiles` sizes the cache of readers. An iterator keeps an evicted table open, and a sequential read opens its table
a second time. With a limit of 256 open files and 64 clients, nodes exited.

| Option | Result |
|---|---|
| Fewer concurrent scans | No bound: one iterator opens a table in each sublevel |
| A semaphore from open to close | Deadlocks: an iterator waits for a descriptor while it holds others |
| A descriptor only during a read, and cached while idle | Chosen. The same load ran for 60 s without an error |

The bound leaves out the files that are being written, and the one of each running scrub.

## Obsolete tables under an export

An iterator pins the whole version, so an export at 1 MB/s kept every table that any shard had replaced.

| Option | Result |
|---|---|
| A new iterator every few seconds | The shard would no longer be read at one index |
| A Pebble snapshot | An excise ignores it, and compactions of all shards would keep old versions |
| A copy in the staging directory | Writes each exported shard once more |
| Retain the shard's files, and read them with the merger of the salvage | Chosen. It bypasses the block cache, and stops at damage |

The list comes from the iterator's private version, because a second call of `SSTables` could see other tables.
Snapshots between nodes and checksums still pin the version, for a time that the node's own rate limit determines.
`onelog_table_obsolete_bytes` counts both kinds.

## Large sectors

On a loop device with 16 KiB sectors, `init` failed with "invalid argument", and now a cluster serves. A larger log block would change the format,
and quadruple the padding. A retry after `EINVAL` would need a second path in the asynchronous writer. So `statx` decides when a
file is opened, and such a device is written through the page cache, like a file system without `O_DIRECT`. A frame can then share a sector
with earlier ones, so the log relies on the device to write a sector atomically.

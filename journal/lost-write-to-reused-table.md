---
kind: bug
area: storage
status: current
---
# One lost write to a reused table file reverted balances on all replicas

**Found by** an independent check by a model, on real processes.

**How it showed.** One disk of three lost one synced write of 1.1 KiB. The node passed its start, led the shard again and returned an earlier balance. The next increment spread it to all replicas, and `verify` passed.

**Cause.** A new table overwrote the file of an obsolete one that was at most as long ([table-writes.md](table-writes.md)). The small tables of a quiet shard often have equal sizes, so the previous
content was a whole table with valid checksums. The pool also counted only the engine's own links, so it overwrote or truncated a table that `cp -al` had linked.

**Fix.** The pool is deleted: each table gets a new file. The removal in steps asks the file system for the link count before each step.

| Option | Verdict |
|---|---|
| Take only strictly shorter files | An old block with the same offset and length still passes |
| Mix the table's identity into each block's checksum | An ingested table has no file number while it is written, so the identity would be its size. Pebble's writer hides the block boundaries, so the whole table must wait in memory and be parsed. It needs a format version, and keeps the pool |
| Mask the whole file with a salt | Needs no boundaries, but a format version too. No search of the files, such as the checks of a purge, would find a value again |
| Zero a file before it enters the pool | Writes each reused byte twice |
| `FALLOC_FL_ZERO_RANGE` | The device still has the old table at the same offsets |
| **No reuse** | No format change, and about 250 fewer lines |

## Measurements

"Shorter" is the pool with only files that are shorter by a footer. That is the I/O of the second option at its best; its checksums were not built. The cluster ran alone on an ext4 loop device with
`discard`, whose counters cover each whole run. The three versions alternated on 4 cores of a machine with a load average of 30 to 75, so **the times say nothing**.

    bench/run.sh --nodes 3 --replicas 3 --shards 32 --keys 200000 --rate 8000 --token-ttl 15s --warmup 20s --duration 50s -- --log-replay-budget 16MiB

| Version | Table bytes reused | Written, MB | Device flushes, thousands | Discarded, MB | Discards | Median of the seconds' p99, ms |
|---|---|---|---|---|---|---|
| Pool | 40, 41, 40% | 1,143, 1,439, 1,304 | 95, 143, 123 | 276, 502, 441 | 811, 1,785, 1,165 | 41, 23, 55 |
| Shorter | 30, 49, 37% | 1,382, 2,220, 1,282 | 143, 286, 126 | 346, 421, 282 | 1,405, 2,772, 1,003 | 27, 6, 23 |
| No reuse | 0 | 1,164, 1,405, 1,139 | 93, 141, 94 | 521, 637, 509 | 2,387, 3,014, 2,547 | 40, 30, 25 |

The written bytes follow the number of log syncs, which follows the machine's load. At equal numbers of flushes the versions write the same within about 3%, so **the pool saved no wear**.

**Cost.** About twice as many discards. On a virtual disk that allocates slowly, the pool had lowered the median of the seconds' p99 of a compacting cluster from 31-34 to 19-23 ms, at a
small replay budget. That gain is given up. It was never measured at the default budget or on physical disks.

## The other overwritten files

| File | A lost write leaves | Result |
|---|---|---|
| A log segment | Frames or a footer with another salt | Damage, or a tail loss |
| `control` | An earlier generation | The other block counts, or the log is an old disk or lacks a file |
| `MANIFEST` and its copy | Fewer records | The other file counts, or the tables are replayed or repaired |
| `POSITIONS` | The position of a shard that was salvaged since | **A second bug:** with an unreadable state, a repair took those tables for complete. A start now ignores the position of a shard with a directory in `salvaged/` |
| `clock-leads`, `cluster-time` | An earlier lead or time | The boot number rejects one of an earlier boot, and the latest stored time of all nodes counts |

## Freed blocks

A device that loses the write to a new file shows whatever the file system has freed there, unless it has discarded that. That passes only if it is a table block with the same offset in
its file and the same length. In a minute of the first script's load on ext4 without `discard`, none of 747 small tables was on the first block of an earlier one. Binding the checksums to the size would not exclude it either. A test that wrote such a table in place read the earlier record.

A later attempt masked each table with a hash of its file name, below Pebble, which has no hook for a block's checksum. It detected that table, and is in commit `9e92c7fa`. It was not kept:

- A flushed table gets its name only at its ingestion, so the link becomes a copy. For 68 tables, the creations, writes and syncs rose from 68 to 136 each. The time was not measured.
- The engine's tests of `inspect`, of salvage and of failing compactions failed with it, and their causes were not examined.
- It needs the store ID in the hash, a record of the first masked file, and a format version. No search of the files would find an erased value, so the checks of a purge would prove nothing.

**Fix.** Each new table draws a random salt, and its name carries it, so a link needs no copy and the hash no store ID. The file has the table XOR the salt. One wrapper below Pebble adds the salt to the names, and covers
flushes, compactions, runs, snapshots and the spool of a log tail. A file without a salt in its name is read unchanged, and salts begin at format version 6. The failures of the first attempt did not recur: `inspect` and a salvage use the stored names.

| Option | Verdict |
|---|---|
| Salt only the checksum of each block, which keeps the files searchable | Each read is one block, but a compaction writes through a buffer that hides the boundaries. Finding them by trying the checksum would damage a table at each false match |
| Digests per sector, beside the table or at its end | Not built. They need the identity in the name too, and a second read per block or 0.1% of the tables in memory. One damaged sector of digests fails 128 others |
| A tag in each sector | Not built. Each read is copied, all offsets shift, and a search still misses the values that cross a sector |

**Cost.** `BenchmarkApplySalt` takes 0.7 µs per block of 16 KiB, once per write and once per read that misses the block cache. The engine keeps one map entry per table. `grep` finds no value in a table, so the
tests that search the files for an erased value, or for one to damage, call `RemoveSalt` first. A table from before the upgrade has no salt until it is rewritten, which matters only for a write that was already lost.

| Another new file over freed blocks | Result |
|---|---|
| `MANIFEST` | **A third bug:** valid records of an earlier MANIFEST that end at the same size won over the intact copy. A start now requires that the valid records of both agree, and otherwise the store is repaired |
| A backup's snapshot, or a block of a segment | The manifest or the header has its SHA-256, and a header has the archive's ID and its sequence. Read from the code, and unchanged |
| `topology`, `purge`, `DAMAGE` | An earlier version of the same length passes, as on an old disk. They hold no records. Not tested, and unchanged |

**Tests.** `TestLostWrite_ToATableNeverRestoresAnEarlierOne` loses every range of sectors. `TestRemove_KeepsTheContentOfAnOperatorsHardLink` and the case `lost_write` of
`TestPositions_DescribeOnlyCompleteTablesOfTheirReplica` cover the other two. The simulation has the fault "lost write", and `TestLostWrites_OfOneDiskChangeNoAnswer` applies it to each kind of file.
`TestLostWrite_OverAFreedTableIsDetected` writes each range of sectors of another store's table over a table of each origin. The MANIFEST and the spool have a test each. `TestLostWrite_OverAFreedTableChangesNoAnswer` does so to a balance in the simulation.

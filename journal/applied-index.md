---
kind: decision
area: architecture
status: current
---
# Where the applied index lives

## Problem

The Raft log is the only WAL, so recovery replays each shard from the last index that its tables contain. If the stored index is ahead of the data, acknowledged writes are lost. If it is behind, entries run twice. Log truncation trusts the same number. The index therefore has to become durable in the same atomic step as the data, and has to stay correct through compaction, snapshot installation and expiry.

## Options

Only the chosen option was built. The others were rejected from Pebble v2.1.7's source and API, not by measurement.

| Option | Extra syncs per flush | Why not |
|---|---|---|
| A file per node or shard, written after the flush | 2 (file, directory) | A crash between the two steps leaves the index behind the data. Replaying effects twice is harmless for records, but after a snapshot installation the old index belongs to another log position, and membership and sessions would not match the records. |
| A record in the Raft log | 0 or 1 | The same two steps. It also cannot detect tables that were restored from an older disk, because the index would not travel with them. |
| A table property only | 0 | A compaction builds new properties from keys, so the index is lost at the first compaction. A collector cannot recompute it: with value blocks enabled, Pebble does not pass it the values. |
| Pebble's sequence number | 0 | One counter per database, assigned at ingestion. It cannot represent 167 shards' indexes. |
| The index in every record | 0 | 3 to 5 bytes on each record. A deleted or expired record takes its index with it, and an entry that changes no record leaves none. |
| **A state key in the flushed table** | 0 | Chosen. |

## Decision

Each flushed table starts with the shard's state key: index, term, membership, shard time and sessions. One `Ingest` adds the tables of many shards with one MANIFEST record, so data and index move together for all of them or for none. The key is the lowest of the shard's range, so `IngestAndExcise` replaces it together with the records. The index is also stamped on the table as a property, for `inspect` only.

The price is that the whole state is rewritten with each flush, which matters only for a shard with many sessions and few writes.

## What "durable on return" needed

With an empty Pebble memtable, an ingestion syncs the directory and the MANIFEST before it returns. Four gaps remained, each now covered by a test that fails without its fix:

1. **An unsynced MANIFEST record after a process crash.** Pebble reads the record from the page cache, reports the new state and deletes the replaced tables, and writes a new MANIFEST only at the next change. The node would truncate its log by an index that a power loss then takes back. `Open` now syncs the MANIFEST and the directory first.
2. **MANIFEST rotation.** Pebble creates the MANIFEST, creates its marker and removes the old marker, with one directory sync after all three. POSIX allows a power loss to keep only the removal. The file system wrapper syncs the directory after each creation. My first crash test, with one random tear per operation, did not notice when I removed this sync. It takes 25 tears at each directory sync.
3. **Damage inside the MANIFEST.** Pebble treats any invalid record as the end, opens an older state and deletes the newer tables. `Open` now reports corruption if a valid record follows an invalid one. A damaged last record still looks like a torn write. The result is then an older but consistent state, which the node detects if the log has been truncated beyond it, and otherwise replays.
4. **Visibility.** See `engine-pebble.md`.

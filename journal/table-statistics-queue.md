---
kind: bug
area: storage
status: current
---
# Deletes leaked the metadata of tables

**Problem.** Pebble v2.1.7 queues a new table for its statistics collector if it cannot derive the statistics from the table's properties: above 10% tombstones,
and for the parts of a divided table. The engine turns the collector off, and then nothing drains the queue. Each flush with deletes kept a table's metadata.

| Option | Result |
|---|---|
| Turn the collector on | It opens every table at a start, and repeats a failed read without a delay |
| Write sized tombstones | Covers flushes only. By Pebble's source, a compaction turns a tombstone with the wrong size into a plain one, and divided tables stay queued. Valid statistics would also change which compactions Pebble picks. Not run |
| Empty the private queue by reflection, whenever the engine refreshes its statistics | Chosen. It covers every source, and changes neither the tables nor the compactions |

The cost is a dependence on three private names, which a test verifies. On a real node with 128 shards, the live heap now changes by -0.05 objects per flush with
deletes, and by -0.18 without, over at least 8,000 flushes each.

---
kind: decision
area: damage
status: current
---
# An I/O error is no evidence of corruption

## Problem

Pebble's compaction iterator marks every error during a merge of operands as corruption, and records with a TTL are operands. The
engine trusted the mark, so one failed read erased and rebuilt an intact store. The existing test failed each operation once, but
checked only the data after a restart, not what the engine had reported.

## Options

| Option | Verdict |
|---|---|
| Wrap every table file, and give its errors a type | Not built. The error chain already has the `syscall.Errno`. |
| Verify the table again after a report | Not built. Pebble's error does not always name a table, and the second read can fail too. |
| An error with an `Errno` other than `ENOENT` is never corruption | Chosen. |

With `strace` injecting EIO into `pread64` of one node of three, under 25 s of puts with a TTL, the store became damaged before the
change (13 errors injected). After it, 21 errors caused 16 retries, no damage, and `verify` found all replicas equal.

A read error that persists is retried without end, after a delay that doubles from 1 s to 16 s, and `status` names it. The node then throttles and an operator replaces the disk; a count that turns
repeated errors into damage would erase intact stores during a longer outage of a network disk.

## A second cause

A test that combines a failed MANIFEST sync, a restart and a power loss found another way to a damaged store. Linux keeps the pages
of a failed sync readable and clean. Recovery read the record, synced the file to no effect, and Pebble deleted the tables that the
record replaced. The power loss then brought back a MANIFEST that named them. Recovery now writes a copy of the MANIFEST and renames it.

The log already rewrote its last frame for the same reason, and classifies only a missing or short file as corrupt. Failing each read
of a restart, a catch-up from the log and a snapshot in the simulation found nothing more.

---
kind: decision
area: storage
status: current
---
# Running Pebble without a WAL, and without letting it end the process

## Problem

Pebble assumes that it owns the process: it exits on a MANIFEST error or corruption, and retries failures in a loop. A node must instead report corruption and be repaired, survive a full disk, and run beside other nodes in one simulation process whose file system may fail every call.

## Findings in v2.1.7, and what was done

| Finding | Response |
|---|---|
| A failed MANIFEST write calls `Logger.Fatalf` after reference counts have changed. A failed directory sync in a marker move panics. | A `Fatalf` that returns is not enough, because later version edits would run on that state. The file system wrapper hides the error from Pebble, records it, and turns every later change into a no-op. The disk stays as a crash would leave it, and `Close` works. The engine checks the record after each ingestion. |
| ENOSPC on the MANIFEST is fatal. | Flushes and snapshots keep a reserve. If the disk fills anyway, the write (never a sync) is retried every 100 ms. |
| A failed compaction is retried at once. The default scheduler also polls every 100 ms, and its goroutine leaks when `Open` fails late. | An own `CompactionScheduler`: no timer when idle, and 1 s between attempts after a failure. |
| The table statistics collector loops on a read error and opens every table at startup. | Disabled. Compactions are therefore not prioritized by tombstones. |
| With the WAL disabled, `Open` still creates a log file, and `Close` writes a trailer to it. The OPTIONS file has no checksum. | The wrapper stores neither. |
| Corruption calls `Fatalf` by default. | `EventListener.DataCorruption` marks [the table's shard](damaged-replicas.md), or else stops the engine. |
| Tables are written in 4 KiB system calls, and the last 1 MiB always stays dirty until the final sync. | The wrapper writes 256 KiB at a time and starts its writeback. The effect on the log's sync latency was not measured separately. |
| Ingestion never stalls. | `Flush` waits at three times the target depth of level 0. |
| Pebble's mutex is held across table reads during an excise. | Not changed. A simulation may stall writes and syncs, but not table reads. |

## A wrong answer, found by the benchmark

The first benchmark run stopped after a few seconds with a missing balance. `IngestAndExcise` installs the new version, in which the old tables are gone, before it publishes the sequence number of the new tables. An iterator created in between sees neither. I had assumed that the call was atomic for readers as it is for crashes.

A lock around ingestion would make readers, and the workers that create views, wait for a MANIFEST sync. Instead the engine opens an iterator before each ingestion, and readers clone it until the ingestion returns. `TestReader_FindsLiveRecordDuringRewrites` fails without this.

## A slow first attempt

The search for a valid MANIFEST record after an invalid one first tried Pebble's reader at every offset. That took 4 s on a 120 KB test file, because the reader searches each invalid chunk for a flipped bit. It now computes one checksum per candidate.

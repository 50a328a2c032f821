---
kind: decision
area: storage
status: current
---
# Log store: the write path

## Problem

A node appends 28,000 to 300,000 entries a second, of 100 to 300 bytes, over 167 shards. A 4 KiB write and sync take about 200 µs, so all shards have to share one sync, and nothing else may sit between a submission and that sync.

## Design

One writer goroutine takes everything that arrived during the previous sync and writes it as one block-aligned frame. Workers encode and checksum their own entries. The writer adds record headers, which lets it omit an unchanged term and vote, and reject a record that recovery could not apply before that record reaches the disk. A second goroutine does the footers, zero fill, renames, directory syncs and control updates, so a rollover on the commit path is a channel receive and a checkpoint in memory.

## File preparation

From the project's earlier hardware measurements, one writer, 4 KiB, medians of three runs:

| File | Syncs/s | Device bytes per sync | CPU µs per sync |
|---|---|---|---|
| Growing | 2,505 | 8,192 | 191 |
| `fallocate` | 2,055 | 12,288 | 243 |
| Overwritten, buffered | 4,115 | 4,346 | 138 |
| Overwritten, `O_DIRECT` | 4,698 | 4,338 | 109 |

So segments are filled with zeros once and then recycled. The price is paid in the first pass over the ring: every byte is written twice until the log reaches its retention budget. A short benchmark on a new cluster sees only that phase.

## Direct or buffered

`BenchmarkAppend`, one batch at a time, three alternating runs. The machine was shared and overloaded (load average 40 on 32 vCPUs), so only large differences mean anything. "New" is direct, in the first pass over the ring.

| Records per batch | Variant | µs per commit | p99 ms | CPU ns per entry |
|---|---|---|---|---|
| 8 | direct | 466, 686, 734 | 2.6, 2.5, 3.4 | 17,600, 26,000, 26,900 |
| 8 | buffered | 410, 600, 577 | 1.5, 2.7, 2.6 | 19,400, 22,700, 23,700 |
| 8 | new | 638, 476, 671 | 3.2, 2.6, 3.3 | 25,200, 20,800, 24,700 |
| 100 | direct | 579, 3,624, 682 | 1.8, 10.9, 3.3 | 2,370, 6,090, 2,470 |
| 100 | buffered | 594, 720, 577 | 2.8, 2.8, 3.8 | 2,470, 2,900, 2,260 |
| 100 | new | 565, 667, 831 | 2.9, 2.5, 5.6 | 2,820, 3,030, 3,250 |
| 2,000 | direct | 1,754, 1,992, 1,907 | 4.1, 5.5, 4.9 | 682, 643, 693 |
| 2,000 | buffered | 1,853, 2,056, 1,805 | 5.8, 6.1, 5.8 | 682, 638, 666 |
| 2,000 | new | 3,743, 2,914, 2,125 | 16.2, 16.2, 4.9 | 968, 903, 866 |

I expected direct writes to save CPU, as in the first table. This benchmark does not show it, and with 8 records buffered writes were faster in all three runs, by 12 to 21%. Direct stays the default on the strength of the quieter measurement, and because 4 GiB of rarely read log would compete with the engine's tables for the page cache. `Options.BufferedWrites` keeps the other path, and the crash tests cover both. The comparison should be repeated on an idle machine.

Zero fill lowered throughput and raised p99 clearly only at a million entries a second, which is beyond the target.

## Bytes per entry

| Records per batch | Frame payload | Padding |
|---|---|---|
| 8 | 208 | 300 |
| 100 | 208 | 37 |
| 2,000 | 208 | 1 |

The footer adds about 10. At the target's 28,000 appends a second, padding is larger than the data. It also shortens the time that the retention budget covers: 4,000 syncs a second fill 4 GiB in about 4 minutes, where the payload alone would last 12. Continuing a frame in the previous frame's last block would remove the padding from the budget, but not from the device, and a torn write could then damage synced records. I did not build it.

## Allocation

The first version let each shard's location slice grow from nothing in every segment: 150 bytes of garbage per entry. Sizing it from the previous segment gave 95. Neither allocates per entry.

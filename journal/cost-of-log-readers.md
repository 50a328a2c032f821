---
kind: measurement
area: performance
status: current
---
# What a consumer and the archive cost

## Where the time goes

Microseconds of CPU per change while a consumer catches up with `payments`. They are from profiles of three passes over 770,000 changes, on five nodes of a machine with other load.

| Stage | Before | After | Change |
|---|---|---|---|
| Source: `ReadRanges` | 1.39 | 0.70 | A location table is decoded only as far as it is read, the merge compares integers, and the result is one buffer |
| Serving node: receive and decode entries | 0.37 | 0.29 | A shard's entries share one allocation |
| Build change sets | 0.46 | 0.40 | Their messages are pooled |
| Encode and send | 0.32 | 0.45 | It now also resets the messages |
| Command: decode, format and write | 1.90 | 1.43 | The same pool |

The stages overlap. The slowest single goroutines, which build and format, take 0.4 to 0.5 µs each, so the limit of this design is about 2 million changes/s. Their profiles are flat.
The archive takes about 3 µs per write, of which a third is Zstandard at its fastest level.

A reader that had caught up read every frame from the device again, because frames bypass the page cache. A node now keeps the last 8 MiB while it has such a reader.
With a consumer and the archive at 27,800 writes/s, the nodes' reads fell from 25 MB/s to under 1.

On 15 nodes with 1,500 shards, four passes over 1.57 million changes reached 780,000-930,000 changes/s before, and then 1,050,000-1,190,000 with all changes. Those runs did not alternate.

## At 250,000 writes/s on 45 nodes of one host

`bench/scenarios feed`, with 32 cores and one disk for the nodes, the load, the consumer and the archive. Two series alternated two commits each, with phases of 3 to 5 s. All runs were verified.

| | Series 1: before | Memory and pools | Series 2: and queues of four batches | And the archive's writes in parts |
|---|---|---|---|---|
| Delay p99, ms | 53, 64 | 54, 46, 63 | 81, 49, 50 | 52, 57, 50 |
| Catch-up, 1,000 changes/s | 970, 1,060 | 956, 1,120, 1,012 | 886, 970, 1,059 | 986, 1,008, 1,059 |
| Write p99 without a reader, ms | 15.9, 11.8 | 15.9, 12.0, 20.7 | 17.3, 13.7, 10.9 | 17.4, 18.3, 10.9 |
| Times that with the consumer and its cuts | 0.94, 0.98 | 1.10, 1.03, 1.03 | 2.37, 1.23, 1.15 | 1.13, 1.01, 1.26 |
| With the archive too | 1.36, 1.46 | 1.09, 1.47, 1.63 | 2.00, 1.59, 2.37 | 1.51, 1.42, 1.81 |
| Write p99 during the archive's first backup, ms | 64, 41 | 45, 44, 89 | 230, 73, 55 | 66, 59, 50 |

One run of the first column timed out while its vCPUs waited for 400 s. The restore point's age was at most 1.3 s, and the log bytes per write did not rise. Catching up includes the command's start, over 2.05 and then 1.55 million changes.

## What stands in the way

- **The write p99 with the archive.** Each second it writes and syncs about 26 MB on the disk of all 45 logs, which already take 375 MB/s. That is the likely cause, and only separate machines can confirm it.
  Commit `6817fc9a` wrote 512 KiB at a time. Its ratio was lower in each pair, but its p99 of 20 to 26 ms overlaps the 22 to 35 without. Outside ext4 it costs a sync per part, so the next commit removes it.
- **Catching up** stays at half of its limit on this host, and the cause is not found. A first pass reads 240 bytes per change from the same disk, and the consumer's pipe carries 290.
- **A restore** of records of 100 bytes is bound by CPU: a third builds tables, a quarter decompresses and a tenth is SHA-256. With four cores and a load average of 83 on 32, it reached 123 MB/s. Nothing was changed.

## Wrong guesses

- That the readers' reads of the device raise the write p99. Removing them changed nothing measurable on this host.
- That CPU limits catching up on 45 nodes. A quarter less CPU in the command and half at the sources left the rate within its range, and so did the queues, although a trace had shown the builder waiting for a quarter of its time.

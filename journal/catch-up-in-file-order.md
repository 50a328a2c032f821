---
kind: bug
area: consensus
status: current
---
# A returning follower catches up with two system calls per entry

An independent check by a model stopped one of three replicas for 100 to 200 s, at 27,800 writes/s on 167 shards and four cores in all. The rejoin took 30 to over 70 s without a snapshot.

## Cause

A worker read 512 KiB of one shard at a time. A shard's records are about 35 KB apart, so each took a `readahead` and a `pread`. After 120 s of downtime the leader made 2.6 million reads
for 3.3 million entries, and those loads were 54% of its CPU time. Each load also sent a heartbeat to all four followers.

## Fix

One read serves all waiting shards of a worker, in file order, through the feed's `ReadRanges`. It takes the oldest file first, which would starve a follower that is only a little behind.
So the oldest request gets a small read of its own if the shared one has omitted it. Only that read's error causes a snapshot, so one failed read does not cost all shards their logs.
Only the followers that need the entries get a heartbeat. Its response triggers the appends, and paces them by what the follower has processed.

`TestCatchUp_OfManyShardsSharesTheReadsOfTheLog` counted 480 reads for 480 entries before.

## Measurements

Five nodes with `--cpus 4` and the load generator shared one disk, with 167 shards and 27,800 writes/s of `payments`. The follower lost its marker, as in a reboot. Each row is one run.
The p99 is that of all writes, in windows of 2 s: the median of the 15 before the start, and the range during the catch-up.

| Cores | Downtime | Code | Ready after | Received | Leader's reads | Leader's CPU | p99 before | p99 meanwhile |
|---|---|---|---|---|---|---|---|---|
| 8, of a busy machine | 120 s | old | 9.4 s | 549 MiB | 2,608,000 | 19.2 s | too noisy | |
| 8, of a busy machine | 120 s | new | 5.9 s | 540 MiB | 302,000 | 9.4 s | too noisy | |
| 16, beside the last row's cluster | 120 s | old | 9.6 s | 551 MiB | 2,492,000 | 25.7 s | 6.2 ms | 13 to 18 ms |
| 16, likewise | 120 s | new | 6.7 s | 538 MiB | 271,000 | 14.6 s | 10.0 ms | 16 to 38 ms |
| 16, likewise | 30 s | new | 1.5 s | 137 MiB | 90,000 | 3.2 s | 5.4 ms | 9 to 21 ms |
| 16 | 360 s | new | 7.8 s | 1,566 MiB | 914,000 | 22.2 s | 4.9 ms | 15 to 21 ms |

With eight or more cores the old code also met 30 s after 120 s of downtime. The last row had 2.9 GiB of log, so the default retention of 6 GiB extrapolates to 16 s. At the rates of the
rows for 120 s, whose logs had 1.6 and 0.9 GiB, it is 22 and 44 s. No run covered the whole retention.
The check's own case, three replicas and 200 s of downtime, took 7.7 s, but on eight cores instead of its four.

## Smaller reads

The scenario `rejoin` has the same shape, drops all nodes' files from the page cache, and takes one p99 over the whole catch-up. Each of the first three rows is three runs on 32 idle vCPUs,
and the first two alternated. The last is one run on another host, whose faster syncs pad the log twice as much.

| Shared read | Downtime | Log | Ready after | p99 before | p99 meanwhile | Ratio |
|---|---|---|---|---|---|---|
| 2 MiB | 60 s | 0.85 GiB | 2.5-3.2 s | 4.4-9.9 ms | 16.9-28.8 ms | 2.9-4.5 |
| 512 KiB, which is kept | 60 s | 0.85 GiB | 2.7-2.8 s | 4.9-5.9 ms | 12.4-14.1 ms | 2.4-2.6 |
| 512 KiB | 30 s | 0.5 GiB | 1.7-2.7 s | 4.4-5.6 ms | 12.4-26.4 ms | 2.8-4.7 |
| 512 KiB | 175 s | 4.75 GiB | 14.9 s | 3.7 ms | 20.6 ms | 5.5 |

The last row extrapolates to 19 s for the whole retention. On a busy host, an independent check by a model measured 1.2 to 1.3 s with the smaller reads, against 1.0 to 1.1 s.

Four runs of over five minutes measured snapshots instead, because the scenario had the 1 GiB of retention of a development cluster. It now sets the server's default.

## What remains

- **The p99 is two to six times its usual value during the catch-up on one machine, against an aim of two.** The p99 of all nodes' syncs rises from at most 1 ms to between 5 and 10 ms meanwhile, which points to the
  shared disk, to which the follower writes up to 200 MiB/s. That figure includes the follower's own syncs. [Separate machines](#on-separate-machines) gave a smaller ratio. The two loaders also leave none of the leader's four CPUs to the garbage collector.
- The limit is to read each byte once: 2.8 GiB in the last row, which is 11,000 reads of 256 KiB. The leader read about that many bytes, but in 80 times as many calls. Each worker reads the files for itself, each call
  reads the shards' location tables again, and shards that wait for an acknowledgement miss a read.

## The test of the memory budget

`TestCatchUp_OfManyShardsLoadsEntriesWithinTheMemoryBudget` allowed three opened segments per load, but a shared read opens one. With the check of the budget removed, it still passed
for 2 of 6 seeds (found by an independent check by a model). With two per load it fails for 15 of 15 seeds, and passes for 30 of 30 with the check.

## On separate machines

The question: is the rise of the p99 caused by the shared disk, and does the rejoin take under 30 s after the whole retention? One machine cannot answer the first part.
Five servers and one generator are the smallest cluster that can.

Each had 4 vCPUs, 16 GiB and a disk of its own, with default settings and without TLS, at `b0350c32`. The load was 27,800 writes/s of `payments` on 167 shards and 1,111,111 accounts. One node was killed, and
started without its marker and its page cache. The others dropped their page caches 20 s before that. A p99 is in ms, and is the median of those of single seconds. Every run was verified, and had no error.

| Downtime | Ready after | p99 before the kill | In the 14 s before the start | During the catch-up | Its worst second |
|---|---|---|---|---|---|
| 30 s, three runs | 3.2, 2.2, 2.1 s | 11.0, 10.3, 8.6 | 10.9, 11.0, 6.7 | 9, 10, 10 | 10, 11, 11 |
| 120 s, three runs | 6.4, 4.6, 5.1 s | 7.1, 8.6, 8.3 | 10.3, 7.8, 13.2 | 13, 8, 10.5 | 27, 14, 18 |
| 370 s | 16.3 s | 10.8 | 8.5 | 12 | 22 |
| 390 s | 17.2 s | 8.5 | 10.9 | 19.5 | 44 |
| 630 s | 26.0 s | 27.8 | 11.2 | 17 | 51 |
| 700 s, which needed snapshots | 16.2 s | 10.3 | 12.8 | 18 | 37 |

The log grew by about 9 MB/s, so the default retention ended between 630 and 700 s. The time is about 41 ms per second of downtime, which is 29 s at that end: the promise holds with little slack.
Against the seconds before the start, the p99 is at most 1.8 times as high, and against those before the kill 2.3 times in one run. Single seconds reach 4.6 times, but seconds without a catch-up also reached 65 and 77 ms.

The usual p99 here is twice that of one machine, because of the network and of steal, so the smaller ratio does not prove that the shared disk was the cause. The absolute p99 during the catch-up is about the same in both.
I first took the log's size for the entries that the follower lacked. The log keeps any size that it has reached, so the run of 390 s showed 6 GiB and needed half of that.

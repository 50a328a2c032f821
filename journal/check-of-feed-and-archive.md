---
kind: decision
area: backup
status: current
---
# An independent check of the feed and the archive, and what it changed

## Method

A model that had written none of the code read it against the manual, and then ran six nodes with two encrypted archivers on SeaweedFS, transfers with idempotency keys, and a consumer with `--archive`.
Faults were kills, pauses, wiped disks, drains and kills of all nodes, kills and pauses of the consumer and the archivers, and prunes. The consumer's copy had each acknowledged transfer once, and equalled the
store, the archive's export, and a restore into three times the shards. Each of the 27 objects of an archive was also deleted, emptied, halved and given a flipped bit: `export` and `feed` gave the same output or an error.
Nothing reports a missing manifest whose restore points an earlier one covers, a missing oldest manifest, which looks like a prune, or a damaged `ARCHIVE`, which only writers read.

## Finds

| Find | Cause | Change |
|---|---|---|
| A cut of the feed had 5 of an erasure's 30 deletes | The steps of an erasure are separate entries, and only decisions marked a cut as partial | An erasure marks it too, and is held like a decision. Without that hold, a stream of erasures would leave no cut |
| No restore point, backup or export while one node was cut off from its peers | That node published the cuts. Its heartbeats arrived, and its attempts failed | A reader leaves after three failures |
| After a failover, the feed and the archive had different cuts for good, and the writes two holds a second | A reader never returned to an earlier publisher | It returns when that one takes a cut. Asking for its status instead would return to a node that is cut off |
| A cursor expired after a power loss on all nodes | The nodes forgot the reader, and reused their segments before it had reconnected | The control file lists the readers' IDs |
| `backup --identity` wrote a backup without encryption | The flag is for `--check` | It is refused |

Keeping all entries after every restart had been tried, and grew the logs of clusters without a reader. Storing the positions would cost a sync per renewal. The IDs cost one per new reader,
and a running reader replaces "all entries" by its positions within 2 s.

## Cuts while leaders move

A node yields its shards over 5 s, some at each tick, so a survey was out of date before the attempt used it. After three failures the attempts were a second apart.

| Option | Result |
|---|---|
| Repeat faster | With a zone's nine nodes returning, nearly every attempt overlaps a transfer. Not built |
| Let a cut outlast a transfer | The successor would have to inherit the hold. Not built |
| Claim the leaders first, follow their hints, and defer further transfers | Chosen. One more round trip, in which no write is held |

In the simulation, 100 of 100 attempts succeed while 40 leaders return. With 10 nodes, 1,000 shards and 15,000 writes/s, the restore point's age after the return of two nodes reached 1.2, 2.4 and 1.4 s before, and 1.1 s three times afterwards.

## Catching up

With 2.7 million changes of 1,500 shards on nine nodes, and `grep` behind the pipe, on a machine with other load:

| Step | Seconds |
|---|---|
| Before. One goroutine of the command decoded, formatted and wrote | 3.0-3.2 |
| Those three overlap, and plain text is copied without a test per character | 2.2-2.3 |
| The node encodes a batch while it builds the next | 1.7-1.9 |
| Instead of the last step, `GOGC=400` in the command | 2.5, not kept |

A third of the nodes' CPU is then `ReadRanges`, which decodes a shard's whole table of locations in each call. That is spread over the source nodes, and was left.
A pipe of 1 MiB changed nothing. With 45 nodes the rate rose from 606,000-634,000 to 779,000-826,000 changes/s. All sources share one disk there, and a first pass takes up to twice as long as a repeat, so
the reads may be the limit. Commit `31c27dd8` therefore loaded the next part of the file ahead. On a machine with other load, that was no faster (2.9-4.6 s against 2.3-3.1 s for 2.1 million changes), and it was removed.
That guess was wrong: on a quiet host, the first pass reached 889,000-1,051,000 changes/s, and its repeat 974,000-1,103,000.

The cost for writes could not be isolated on 45 nodes, whose p99 was 23 ms, 94 ms and 8 s before any reader. The first run's median of the p99 of each second was 22.9 ms before, 32.4 with the consumer and 22.1 with the archive too.
On 10 nodes of a quiet host, the p99 with both was 0.73, 1.78 and 2.19 times that before, and that median 1.36, 1.24 and 0.90 times. The phases of 5 s are too short to separate the readers from single stalls.

## A replay that grows with the fleet

[The layout](archive-layout.md) had rejected a block per shard for its number of requests. But `init` and `restore` give a node consecutive shards, so blocks of consecutive shards need one request for the header and one for
the node's range. Blocks end by size, so a quiet cluster still has one age header a second. A placement with `--random-placement` still reads nearly all blocks.

| 4 million writes, 400 MiB, into eight nodes | One body | Blocks |
|---|---|---|
| Writes per core-second of a node | 830,000 | 1,950,000-3,060,000 |
| MiB that a node reads, with its share of the verification and its scratch file | 551 | 223-228 |

One goroutine compressed a segment, so an archive that was behind by 3 million writes caught up at 516,000 to 566,000 writes/s. With four blocks at a time, that is 1,100,000 to 1,230,000.

## The retention of the feed's test on real processes

That test writes 4.5 to 5.5 MiB of log a second on each node. Its earlier budget of 32 MiB thus covered about the 5 s after which a consumer leaves a paused node, and `cursor expired` was a right answer.
With 256 MiB the replay budget is still 16 MiB, so the test still depends on the reader's retention.

## The second guard of a prune

`checkNewestManifest` now has a test. It is a check before a write, so one schedule remains: the predecessor's delayed manifest and a prune of the one before it both fall between the two. `backup --check` would report that.

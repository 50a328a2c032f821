---
kind: decision
area: storage
status: current
---
# Scans over hash-table memtables

## Problem

A memtable is a hash table, so a scan walked all of it on the worker, and sorted the frozen one again on a reader. Admission counted a
scan like a get. At saturation, scans fell from 31,000/s to an uneven 8,000/s with 10 s timeouts, and point lookups waited behind them
in the readers' queue.

## Options

1. An ordered memtable. Not built: every Put on all five replicas would pay for scans that most shards never get.
2. An index by partition. Not built: a page of a large partition would still sort all of it.
3. An ordered index that the first scan builds and Put then maintains. Chosen. It is a sorted list of blocks of up to 256 entry
   references. A table that was scanned passes the index on to its successor, so only a shard's first scan waits for a sort, and one
   flush interval without a scan ends the cost. Other tables pay one nil check per Put.

The worker copies only what the page can reach: from each memtable, records until the live ones overfill the page. Tombstones and expired
records do not count, because the page skips them. A property test compares the result with a scan of the whole memtables.

`go test ./internal/kv -bench CapturePage`, 20 records of 100 bytes, on a shared host with a load average of 60: 16, 5.8 and 4.3 µs with
1,000, 30,000 and 200,000 keys in the memtable. The differences are the host's noise.

The section "Dead records" below replaces this index and the copy.

## Isolation

Scans have their own queue and 4 goroutines, which yield after each scan. A node admits 1,024 at a time and refuses the rest before they
reach a worker. They do not count toward a shard's adaptive limit, so slow scans cause no refusal of its writes.

## Where a scan's CPU goes

`--workload scan --keys 50000 --max-in-flight 2048`, on 5 nodes that share 8 vCPUs with the generator. A page has 20 records of 100 bytes,
so 55 µs per scan are under 3 µs per record. Shares of the servers' CPU, after the change below:

| Share | Stage |
|---|---|
| 14% | Copying the memtables' part of the page, on the worker: the index search and a hash table for the copy |
| 7% | Creating the Pebble iterator, on the worker |
| 12% | Its first seek |
| 8% | Building the results |
| 13% | The rest of the walk, which includes sorting the copy again |
| 7% | Encoding the response |
| 16% | Socket writes and the scheduler |

A result took three allocations. They now come from slabs that double, which lowered that stage from 14% to 8%. End to end the gain is
within the noise. Three alternating runs gave 64, 65 and 48 µs per scan before, and 59, 56 and 55 after.

Not built: a sorted run in place of the copy's hash table. It would save the hashing and the second sort, about 10%, but needs a second
kind of table in the engine's merge. Reusing one iterator for many scans would save up to 7%, but it must be newer than the last flush
of every shard that it serves.

## Dead records

The copy had no bound: tombstones and expired records did not count toward the page, and the worker copied them all. It also sorted
the whole memtable for the first scan. In the tables, one call of Pebble's `Next` passed any number of tombstones.

| Option | Verdict |
|---|---|
| End the copy and the page after some dead records | Not built. The released client and the documented loop continue after the last *result*, so an empty page repeats forever. |
| The same, but the server continues with a new copy until it has a result | Not built. The page would span two states: a transaction that moves a record to a lower key between them is seen in neither. |
| Freeze and flush the memtable when a scan meets many tombstones | Not built. Scans would cause flushes, and wait for a stalled one. |
| Copy-on-write blocks in the index | Not built. Every Put would still search the index, and the first scan would still sort on the worker. |
| Snapshots of the memtable | Chosen. |

A snapshot seals the entries that exist, so a later Put allocates instead of overwriting. The entries since the last snapshot become
a run, and runs merge at a size ratio of 8. The worker only links them: the first reader of a run sorts or merges it. That removed the
index, the page copy, and the copy of the whole memtable for a Raft snapshot. The price is that a key which is overwritten between
scans takes a new entry each time, so such a memtable grows as it would with distinct keys.

A walk ends a step after 8,192 dead records or 16 MiB of blocks; the second bound is for tombstones over large values. Pebble has no
limit by count. `NextWithLimit` pauses at a key but does not reveal it, and `SkipPoint` reveals it but cannot stop. Together they
work: the callback lowers the limit, so that each call passes one key. The contract calls the limit best effort, so
`TestWalkStep_PassesBoundedAmountOfDeadRecordsAndOmitsNoLiveOne` guards it across Pebble upgrades.

A page ends with the step if it has a result or the request has `allow_empty`. Otherwise the scan goes to the end of the queue with
its view, so the page stays consistent.

Three node processes, a million holds under one partition key, all but the last 10 deleted, then 32 scanners for 5 s beside one
writer in a closed loop. Three alternating runs on a shared 32-core host with a load average of 19 to 53:

| | Before | After | After, with the released client |
|---|---|---|---|
| Writes completed | 10, 20, 11 | 797, 803, 715 | 765, 763, 709 |
| Slowest write, ms | 1,052, 820, 1,206 | 39, 8, 12 | 10, 15, 15 |
| Median of a scan of one record, ms | 791, 428, 634 | 18, 17, 16 | 19, 19, 18 |
| First whole scan, ms | 1,054, 1,359, 1,523 | 562, 625, 507 | |
| Second whole scan, ms | 52, 75, 72 | 31, 31, 24 | |

The first scan of a large memtable still sorts it, now on a scanner, and other scans of that shard wait for it. A whole scan still
takes time in proportion to the dead records. Not built: a flush and a rewrite of the range when scans meet many.

## Scans with one leader

Spread over five nodes, `scan` needs 54 µs of server CPU per request, where release 1.0.0 needs 86. One leader is slower than the release although it has idle
cores, and the leaders spread only after about 3 s. Thousands of scans/s with 512 in flight, in alternating runs of 0.8 s on 12 cores of a busy host:

| Variant | Runs |
|---|---|
| Release 1.0.0 | 73, 76, 88, 84, 98 |
| One leader | 43, 48, 73, 69, 77 |
| With eight scanners instead of four | 55, 63, 79, 75, 74 |
| Second series: release 1.0.0 | 71, 82, 100, 89, 93 |
| One leader | 35, 76, 70, 79, 73 |
| **With the confirmation during the scan** | 56, 72, 71, 81, 77 |

The last change saves a round trip and about 7% of the CPU. More scanners were not taken, because they would take cores from the workers, and waiting scans are
what makes a leader count as saturated.

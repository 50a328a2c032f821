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

---
kind: decision
area: storage
status: current
---
# The record cache

## Problem

With 10 million accounts, a sixth of the requests missed the memtables. In a profile of 45 nodes at 250,000 writes/s the readers took 3.1 to 3.6 of the
servers' 19 cores, or about 60 µs per lookup, although every block was in memory. `DB.Get` opens an iterator and reads a Bloom filter for each table of
level 0, and those were 12 to 24 deep. Each such request was also evaluated twice, and changed threads twice.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Cache only what a reader fetched | Five minutes touch about 6 million accounts, so 20,000 lookups per second would be first ones. A new leader would start empty |
| `fastcache`, or a similar ring with a map | Its map is outside its size limit, it has a minimum of 32 MB, and a worker would wait for a lock that a flush holds at low priority |
| Keep flushed memtables | They are mostly tokens and holds, and merging them would run on the worker |
| **Buckets of 1 KiB with packed entries** | |

A flush adds its records on every replica, so a new leader's cache is warm. A worker adds what a reader fetched. That needs no version check: the worker adds
only a key that no memtable has, and a flush changes only keys that the frozen memtable still has. A snapshot gives the shard a new owner ID instead of a scan.

Whole holds of 200 bytes would evict the balances within minutes. A condition on the version needs only the record's header, so entries above 160 bytes keep just that.
A flush adds no new key with a TTL, and [evicts little for new keys](bulk-load-cost.md).

## Result

The readers fell from 3.1-3.6 cores to 0.4 in the third minute, in one profile each. The p99 of five minutes did not improve, because [the disk](table-writes.md) sets it.

The cache takes an eighth of the memory budget, and the block cache a sixth instead of a quarter. Data beyond memory was not measured with that split.

**Unexpected cost:** the cache is live heap, and the collector lets the heap grow to five times its live size. The 45 nodes went from 30 to 38 GB, which is
their whole budget. `dev` now gives them 800 MiB each instead of 900. I first chose 700, which allows only 1,866 connections per node, too few for 2,000 clients.

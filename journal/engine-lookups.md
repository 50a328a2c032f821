---
kind: decision
area: storage
status: current
---
# The cost of a lookup

## Problem

A leader looks up the key of every write that misses its memtable. In the first profile at small size that was 0.08 lookups per replica write at 26 µs each, as much CPU as the memtable, flush and expiry together. The time was spread over Pebble's file cache, block cache and iterator setup, about 5 µs per table and mostly cache misses, so there was no single hot spot to remove. 60% of the lookups were for new tokens, which do not exist.

## Attempts

Small size, on a shared machine. Only the last row was run alternately three times; the others are single runs, and their times vary with the machine's load.

| Change | Lookups that reach the tables, per write | CPU µs per lookup |
|---|---|---|
| One iterator with `SeekPrefixGE` and all Bloom filters | 0.08 | 26 |
| A key filter per shard, in memory | 0.034 | 32 (the cheap lookups are gone) |
| 16 KiB blocks instead of 4 KiB | 0.034 | 31 before, 24 after |
| `DB.Get` for keys that are likely to exist | 0.034 | 18.2, 19.0, 20 before; 15.1, 14.5, 16.2 after |

## The key filter

The first design built filters during expiry rewrites, which read every key anyway. That gives none for a day with a TTL of a day, none after a restart, and spends memory on followers. Instead a shard counts its failed lookups and is scanned when they have cost as much as the scan. The same counter replaces a filter that has filled up. `MayContain` takes no lock, so a worker can use it and skip the reader goroutine.

## At size

With 21 GB of tables, a 256 MiB cache and the page cache evicted every 2 s, a lookup cost 239 µs, or 28 µs per write. The conventional engine needed 12 µs per write, so here the ingestion engine lost. Half of the time was data block reads: an iterator reads a block from every table that has the key, while `DB.Get` stops at the first. The cache's share for key filters, 32 MiB, also covered only part of the led shards.

`DB.Get` skips the last level's Bloom filter and cannot read a pinned state. It is now used when the shard has a key filter or has had few misses, and only if no ingestion overlaps the reader.

| 21 GB of tables, one run each | Cache | Lookups per write | CPU µs per lookup | CPU µs per write |
|---|---|---|---|---|
| Iterator, few key filters | 256 MiB | 0.119 | 239 | 28 |
| Iterator, few key filters | 1 GiB | 0.121 | 135 | 16 |
| Key filters and `DB.Get` | 1 GiB | 0.081 | 118 | 9.6 |
| Batches, including memtable hits | 1 GiB | 0.258 | 47 | 12 |

The runs execute a sample of the lookups (1 in 40, 8, 2 and 8), which delays the filters and cools the cache, and the third ran early in a rewrite cycle. They show rough parity with enough cache, not a gain. The key filters need a cache of 24 bytes per key in the shards that a node leads.

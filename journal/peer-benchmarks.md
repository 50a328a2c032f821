---
kind: decision
area: performance
status: current
---
# Driving the peers

A ratio to a peer is only meaningful with the same requests, checks and accounting. The peers therefore implement the
generator's one-method driver interface, and their answers are verified like OneLog's. Where a choice was open, it
favors the peer.

## Dragonboat

Earlier trials of this configuration, with a simpler workload, chose the settings. At saturation with 45 nodes and
1,500 shards on 24 cores, in three runs each:

| Log store, placement | Writes/s |
|---|---|
| Pebble, scattered | 303,000 to 366,000 |
| tan with shared logs, scattered | 302,000 to 413,000 |
| tan with shared logs, disjoint groups of 5 | 373,000 to 382,000 |

The last is the default. The state machine is one Pebble per node with its WAL off, plus a counter cache. All writes
that one socket read brings for a shard share a Raft entry, and all reads share a ReadIndex. The driver interface
carries protobuf messages, but the wire and the log use a flat encoding, so that no replica pays for decoding them.

Each log truncation makes the state machine flush the shared Pebble. A short run that truncated every 2,000 entries
had a shard stall for 1.9 s. The default is 500,000 entries, which short runs do not reach.

## etcd

etcd has no increment.

| Option | Result |
|---|---|
| A plain put instead | Cannot be verified, and omits the read |
| A read and a compare-and-set, with retries | One success per commit on the hottest key, which has 5.5% of the increments or more (not built) |
| **The driver merges a key's waiting increments into one compare-and-set, and caches the value** | Chosen |

Merging works only because one process is the only writer. Separate callers would do worse.

## First runs

These only show that the drivers work: 5 nodes on 8 shared cores, `payments` at saturation for 4 to 6 s, all verified.
Dragonboat with 20 shards and 100,000 keys reached 125,000 writes/s at 55 µs of CPU each. etcd with 20,000 keys
reached 15,000 at 318 µs.

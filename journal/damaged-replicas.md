---
kind: decision
area: damage
status: current
---
# Damaged replicas

## Problem

Any failed checksum made the whole store damaged. On five real nodes with 16 shards and 217 MB each, one flipped bit per node and a `backup` and `verify` left two nodes
`damaged`, two `empty` and all 17 groups without a leader, although every record had four intact copies.

## How a replica is repaired

| Option | Verdict |
|---|---|
| The controller removes the voter and adds a learner | Not built. It needs a leader and the metadata group, and three damaged replicas of one shard have neither. |
| Excise the span at once, and wait for the leader's snapshot | Not built. Every reader would need a check against "not found", and it destroys what may be the last readable copy. An installation also resets the log, which drops acknowledged entries. |
| Keep flushing, then install a snapshot and a log tail | Not built. The steps are not one ingestion, so a crash between them leaves tables behind the truncated log. |
| Hold the shard's flushes, and replace the tables beneath the running replica | Chosen. |

The log holds effects, so the memtable has the newest record of every key that changed after the flushed index. Records of any index from there to the applied index
are right beneath it. The replica is never suspended, and Raft sees nothing. Pieces from several sources at different indexes are right too, so replicas that are all damaged
at different keys repair each other. The commit index is stored first, so that a restart applies at least the newest piece's index.

The hold can throttle a hot shard's replica during a long transfer. A source serves one repair per shard. While only intact sources are read, at most the smaller of the
intact and the damaged count transfer at once: two of five. If all replicas are damaged, each is a source too, so all five can be held, and the shard itself can be throttled. A node repairs one replica at a time, so one hold cannot exhaust a worker's budget.

A replica whose state key or unflushed entries are unreadable at a start has no membership, and cannot vote. Its repair needs no leader, and replays its own log on top of the
snapshot. A mutation that resets that log instead loses an acknowledged write in the test with four such replicas.

## What Pebble v2.1.7 does

| Finding in its source | Consequence |
|---|---|
| A corruption error carries the table's path and bounds | The shard is known. The engine's test flips about 200 bits in each table, and none stops the engine. |
| An excise drops a table inside its span unread, and reads one that it divides | Damage to a table of several shards is not confined. Spans are now registered before the first compaction, and a new store has one table per shard up to 256. |
| A failed compaction is avoided for 5 minutes, but never in level 0 | A damaged table there is picked again for ever, and all flushes would wait. Hence the salvage. |
| A failed checksum starts a search for the flipped bit, with one CRC of the block per bit | Retries for one damaged key could occupy all readers, so failed lookups are remembered per key. |

The damage is stored as file names, not as a flag per shard. A name stops counting when its table is gone, so no step has to clear it, and an old iterator that meets the
replaced table marks nothing.

A failed lookup is remembered only if the damaged table belongs to the key's shard. Pebble reads the filter of the table that its iterator has open, even for a key below
that table. In fault seed 9802234, a damaged filter of the metadata group thus failed a lookup of shard 1 on its leader. The group's repair took 6 ms and cleared only its own
keys, so that key stayed unreadable for the remaining 120 s. The first guess, that any lookup above a shard's last key opens the next table, was wrong: an earlier call must have opened it.

Blocking the failed compaction, so that Pebble picks others, was rejected: it would pin a version, and with it every obsolete table of the node.

## Wrong guesses

- The first salvage dropped the whole range of the damaged block. On real processes that was 81 of a shard's 4,096 slots for one damaged record, because a block of level 0 is
  sparse. It now looks up each key that any table lists in the range, and keeps the readable ones.
- A replica that was not loaded had no flushed index, so its whole retained log counted as unflushed: 2.2 MB against a budget of 0.5 MB in one random schedule of 100.
  The log now infers the index from what it has not moved aside.
- A member without a replica counted as an intact source, so four replicas with different damage never repaired each other after the fifth had lost its disk.
- A peer's snapshot was assumed to cover a damaged log record. The commit index is stored only with the next append, so after a power loss on all nodes no snapshot has a shard's
  last entry. With that record damaged on three of five nodes, no leader was ever elected to commit it. The repair now copies the entry from a peer's log by its index and term.
- `recover` counted replicas that were not loaded toward the majority, and retried the copy of a damaged survivor until its timeout, even with a backup.
- A refusal for one key made the Go client forget the shard's leader, and a damaged probe key would have hidden that leader from every client.

## Not confined

A frame of an unsealed segment has one checksum, so its shards are unknown if its [parity](damaged-last-frame.md#parity) cannot restore it. Locating a single flipped bit by its CRC would repair most such frames. It was rejected, because
other damage to a 256 KiB frame would pass that search about once in 2,000 times. The tombstone of an erased replica also still damages the store.

## Copies of metadata

An independent check by a model flipped one bit in the MANIFEST, or in the topology, on three of five nodes. All three stores were condemned, and no shard had a leader. The identity, `FORMAT` and the summaries of
sealed log files had the same flaw: one copy of bytes without which the store cannot open. Each now has two, and earlier releases ignore the second.

The risk of a copy is its age, because a crash or an earlier release updates only the original.

| File | Why the copy is current |
|---|---|
| `identity`, `topology`, `FORMAT` | It must share the checksum, or all other bytes, with the damaged file |
| MANIFEST | A record counts only after the syncs of both files. Pebble appends to no MANIFEST of an earlier process, so no earlier release extends one that has a copy |
| Summary | It is part of the same write, and has the salt |

Fetching the topology from a peer was rejected: its addresses are in that file, and the node's own copy may have a fence that no running peer knows. Treating all replicas as unloaded after damage to the MANIFEST
would copy the whole node for one bit. A search for the flipped bit would use up the only checksum.

**Cost.** One more sync per MANIFEST record, and two per topology. Neither is on the path of a commit. Damage to both the checksum and the content of a small file condemned the store until the copies got [stamps](zeroed-metadata.md).

**Tests.** `TestBitFlips_InTheFramesAndMetadataOfAllNodesCondemnNoStore`, `TestOpen_RestoresTheManifestAndTheFormatFileFromTheirCopies`, `TestOpen_ReadsTheCopyOfADamagedSummary` and `TestRestoreFromCopy_UsesOnlyACopyOfTheSameContent`.

## Measurements

Five processes on one shared host with a load average of about 50, 16 shards of 13.6 MB, and 3,000 payments a second. Bits were flipped in running nodes, and `backup` and `verify`
followed. One run each. No write failed, no membership changed, and both commands succeeded.

| Flips per node | Repairs per node | Received per node | `backup` and `verify` |
|---|---|---|---|
| 1 | 1 | 13.3 to 13.9 MB of its 217 MB, in 0.15 to 0.37 s | 5.2 s |
| 8 | 5 to 7 | 85 to 114 MB | 7.6 s; the slowest write took 89 ms |

With eight flips some sources were damaged too, and their partial transfers count as received.

With the same record damaged on all five nodes, `verify` reported that shard as incomplete and the other 16 as consistent. The load never read the block, and had no error.
In two other runs the leader still had the block in its cache, and the other four were repaired from it.

---
kind: decision
area: architecture
status: current
---
# The log holds effects, not commands

## Problem

An increment or a compare-and-set depends on the current record. If the log holds the command, all five replicas
and every recovery must read that record. At 222 million keys per node most such reads miss the memtable, so apply
and replay would run at the speed of a cold cache. A command that is replayed twice also changes a balance twice.

## Options

| Option | Engine reads per write | Replay | A repeated entry |
|---|---|---|---|
| Log commands, evaluate on every replica | 5, plus 1 per replay | Waits for random reads | Doubles an increment |
| Log increments as merge operands | 0 | Sequential | Doubles an increment |
| **Leader evaluates, log holds records and the response** | 1 | Sequential | Harmless |

Merge operands cannot enforce a floor or return the new value without the read that they were meant to avoid, and
half the increments have a floor. Only the third option was built; the table is a count, not a measurement.

## What it costs

- An entry carries the whole new record and the encoded response. The first run of `payments` logged 157 bytes per
  write and replica, record headers included.
- The leader needs an overlay of proposed records, so that a hot key does not wait for a commit per write. The
  overlay belongs to one term: it lives in the `leadership` struct, and a step-down drops the struct.
- A record that a reader goroutine fetched can be stale by the time it is evaluated. Newer records are in the overlay
  or a memtable and win the lookup, unless a flush has removed them meanwhile. So each fetch carries the number of
  flushes, and is repeated if that changed. Tracking writes per key would repeat fewer fetches, but a shard flushes
  once in many seconds and a fetch takes microseconds.

## Decisions that follow

- **Every evaluated request waits for the open entry**, even a duplicate or a failed condition without effects. One
  rule then covers "no reply reveals the overlay", and the commit doubles as the leadership check.
- **Errors are logged too** (non-integer, overflow). Otherwise a delayed duplicate of a refused increment could
  succeed after another client repairs the value.
- **Sessions are one blob in the applied state**, not one engine record per client. A record per client needs its own
  expiry and a read path; the blob is flushed, snapshotted and checksummed with no further code. It is about 40
  bytes per live client per flush.
- **Sequence numbers are per shard.** With one counter per client, a shard without a majority would hold back
  `first_unanswered`, and all other shards would keep every result.
- **Versions come from a counter per shard**, not from the log index, so a restore keeps them valid.

## Wrong guess

Idempotency records first advanced the version counter, because they share the record encoding. The model test
found the gap (expected version 1, got 2). It broke no promise, but a version should not depend on the kind of identity.

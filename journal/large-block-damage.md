---
kind: bug
area: damage
status: current
---
# One flipped bit stalled or stopped a node

**Found by** an independent check by a model, on real processes.

**How it showed.** One flipped bit in a value of 1 MiB made each read of its block take 16 to 18 s. Such reads occupied all 16 readers, so other shards timed out. A salvage repeated
the read about a hundred times under the shard's lock, and the repair had not begun after 19 minutes. Separately, a client's read of a damaged block during a rewrite made the node exit.

**Cause.** After a failed checksum, Pebble searches for the flipped bit with up to 327,680 checksums of the block. And Pebble ignores a failed read when an excise divides a table, so the engine
stopped at any failed read of such a table, whoever the reader was.

**Fix.** Pebble reads exactly one block and its trailer at a time, so the engine's file wrapper verifies the checksum first, and returns the corruption error itself. The engine now stops only
if the call stack of a failed read has one of the two functions that ignore it.

**Rejected.** v2.1.7 is Pebble's newest release, and a `replace` directive would break `go install`. Remembering damaged offsets leaves the first search. Serving the excise from blocks that were
read beforehand would lose records silently if Pebble needed another block. A renamed function fails `TestRewrite_LosesNoRecordWhenAnyReadFails`.

**What remains.** The rewrite has just read the block that the excise needs. If that block leaves the cache and fails in between, the node still exits, and loses nothing.

**Cost.** A second CRC32C for each block that is read from disk.

**Tests.** `TestGet_ReportsAFailedChecksumBeforePebbleSearchesForTheBit` and `TestRewrite_SurvivesAClientsFailedReadOfTheTableThatItDivides`.

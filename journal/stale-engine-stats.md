---
kind: bug
area: monitoring
status: current
---
# An older refresh overwrote the engine's statistics

**Found by** repeated runs of the engine's crash tests without the replay overlay. Their assertion on `ReusedBytes` failed in 2 of 1,500.

**Cause.** The maintenance goroutine read Pebble's metrics before the first ingestion, and stored them after the ingestion's own refresh. `TableBytes` stayed 0, so the file pool got a limit of 0 and reused no file.
`Level0Depth` could be outdated in the same way until the next refresh. No data depends on either.

**Wrong guess.** Pebble closes a table's reader before it deletes the file, so that race does not keep files out of the pool.

**Fix.** Each refresh takes a number before it reads, and stores nothing if a higher one has been stored. The assertion is unchanged.

**Test.** `TestStats_IgnoreARefreshThatEndsAfterALaterOne`. On a loaded machine, `TableBytes` was 0 after the first flush in 117 of 7,417 runs before the fix, and in 0 of 6,954 after it.

---
kind: bug
area: retries
status: current
supersedes: [repeat-dated-on-arrival.md]
---
# A repeat within its retention ends as unknown if a later clock has dated it

**Found by** an independent check by a model: [one report](repeat-near-retention-end.md) in 704,553 calls. [Calls without a retry deadline](repeat-dated-on-arrival.md) explained the later reports, but not that one.

**How it shows.** A simulation now gives the same answer with the same times: a retention of 500 ms, a repeat through the Go client after 447 ms, and a round trip of 156 ms.

**Cause.** A client dates its calls by the cluster time of one node. That is the median over the node's peers, so nodes with different peers can disagree.
`evaluateIdempotent` takes the earlier of the call's date and its arrival for its start. If the date is more than 53 ms ahead and the request also takes 53 ms, both are after the retention.

| Clocks in the simulation | Answer |
|---|---|
| Equal, and one node is cut off from two others | The decline |
| Six of nine are 200 ms ahead, and all links work | The decline. The cluster times were within 3 ms |
| Two of five are 200 ms ahead, and the repeating client's node is cut off from two of the others | Unknown, with each of 100 schedules |

The second row was the first guess, and was wrong. The original run has no record of its clocks, so this cause is sufficient, but not proven for it. A stall of the client before it dated the call has the same effect.

**Fix.** A decline after the retention was unknown because an earlier transmission could outlast the record and then apply. `extendGrace` already prevents that for calls within the retention.
It now also does so for a call with a retry deadline that starts up to 20 s later, which is the most by which its clock can be ahead. That call gets the decline or the mismatch.

The earlier entry had rejected those 20 s, because a record of format version 3 lacks them. That concerns a stored success, which extends nothing, and `is_past_retention` is therefore unchanged.
So a call that is dated too late and also loses its first answer still ends as unknown.

**Cost.** Repeats can keep the key of a declined write in use for 20 s longer. HTTP and unary calls that the network holds beyond the retention now get their decline too.

**Tests.** `TestRepeat_WithinRetentionGetsItsDeclineFromAnyClient` and `TestIdempotency_DeclinesARepeatThatALaterClockHasDatedAfterTheRetention` fail without the fix. Two tests had required the unknown answer within those 20 s.
`TestRepeat_HeldBeyondTheRetentionGetsItsDecline` now requires the decline, and `TestIdempotency_KeepsADeclineUntilEarlierTransmissionsHaveEnded` dates its delayed transmission 20 s later.

## Other open entries

| Entry | State |
|---|---|
| [A shard without a copy](lost-shard-blocks-recover.md) | Closed. `recover` skips it: `TestRecover_SkipsOrRecreatesOnlyTheShardWithoutASource` |
| [Unplaced voters](unplaced-voters-block-recover.md), [writes during a repeat](writes-split-repeated-recover.md) | Closed. `recover` replaces no serving shard: `TestRecover_ReplacesNoServingShardByAMoreRecentBackup` |
| [An only voter](only-voter-waits-for-added-node.md) | Closed. A cluster of one node no longer adds nodes |
| [The rate of merged repairs](merged-repair-rate.md) | Still open. The merge exists, and its script is still an expected failure |

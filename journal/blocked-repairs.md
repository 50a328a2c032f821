---
kind: bug
area: damage
status: current
---
# Repairs that failed, or stalled other keys

**Found by** independent checks by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With one block damaged on all five replicas, other keys stalled for 4 to 14 s | Every replica copied the shard up to that block again and again, and held its flushes meanwhile | A repair remembers the key after which no source could read. It starts the next transfer only after a source has read beyond that key |
| A shard had no leader, although a running peer had the entry that a damaged replica needed | The peer served its log as it was at its own start | It reads the present end of the log |
| `inspect` called a store with lost records intact | It decoded the lost ranges and ignored them | Each range is a problem |

**Tests.** `TestRepair_RepeatsNoTransferThatEndsAtABlockWhichAllReplicasLack`, `TestRepair_ReadsAnEntryThatItsSourceHasAppendedSinceItsStart` and `TestSalvage_KeepsEveryRecordOutsideTheDamagedBlocks`.

Damaged blocks whose key ranges overlap on all replicas were fixed later: see [overlapping-damage.md](overlapping-damage.md).

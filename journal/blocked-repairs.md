# Repairs that failed, or stalled other keys

**Found by** independent checks by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With one block damaged on all five replicas, other keys stalled for 4 to 14 s | Every replica copied the shard up to that block again and again, and held its flushes meanwhile | A repair remembers the key after which no source could read. It starts the next transfer only after a source has read beyond that key |
| A shard had no leader, although a running peer had the entry that a damaged replica needed | The peer served its log as it was at its own start | It reads the present end of the log |
| `inspect` called a store with lost records intact | It decoded the lost ranges and ignored them | Each range is a problem |

**Tests.** `TestRepair_RepeatsNoTransferThatEndsAtABlockWhichAllReplicasLack`, `TestRepair_ReadsAnEntryThatItsSourceHasAppendedSinceItsStart` and `TestSalvage_KeepsEveryRecordOutsideTheDamagedBlocks`.

## Open: damaged blocks whose key ranges overlap on all replicas

Five replicas each had a flipped bit in another small table of level 0, whose one block spans the whole shard. Every record had four intact copies, but no source could scan past the start, so none was repaired.

The obvious fix is the union of the keys that the sources can still list. It is unsound: a key that is in the damaged block of every replica is listed by none, and would become absent without a report.
That is exactly the case of one block that is damaged everywhere, and Bloom filters cannot be intersected without the keys. A sound fix must prove that no write is in a damaged block on all sources.
The log indexes of the flushes could prove it, but compaction outputs have none, and each older record that a salvage has dropped needs a proof of its own. That was not built, because its failure would
turn a reported outage into a silent loss. No record is deleted meanwhile: each replica keeps what it can read, and its damaged file.

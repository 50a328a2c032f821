# A second relocation merges two histories

## How it showed

An independent check by a model relocated copies of four of five nodes, and wrote to them. The originals then ran for a few seconds. It readmitted the fifth node with a second `node relocate`, as the manual said.
That node had seen later boots of the originals, so all four serving nodes became `damaged`, and `recover` lost every write since the first relocation. No release had the command.

## Cause

The command took stores with different cluster IDs for the remainder of an interrupted call. A store ID cannot show that, because a copy shares it with its original.
Old copies were also rejected only after they had the new ID, so they could serve until their witness followed.

## Fix

| Rule | Reason |
|---|---|
| Every node durably records the new ID before any takes it. Two IDs are merged only if one side has recorded the other's | An omitted node and the original of a copy have no such record |
| A node deletes the record when it takes the ID, and takes it only from the ID that the command has read | Otherwise a copy would vouch for its original after an earlier relocation. Of two concurrent calls, a node keeps the record of the one that it has not followed |
| The nodes that have not moved go first | Only they can run under the previous ID. So no copy serves while one of them could still follow the originals |
| Each node checks the other nodes' sightings of it before anything changes | An old copy is refused instead of activated and condemned |

Refusing a merge whenever one ID has a metadata leader was not taken. An interruption can leave the majorities of two shards under different IDs, and the command could then never finish.
The sightings alone were not enough either, because they are stored up to 500 ms late.

## Cost

A node that was named as lost cannot return with its data, and must be rebuilt. Each node syncs two more files.

## Tests

`TestRelocation_MergesNoStoreThatItHasNotPrepared`, `TestRelocation_ActivatesNoCopyBeforeTheUnmovedNodes` and `TestRelocation_ActivatesNoOldCopiesOfAMajority`. The last now expects a refusal before any change.

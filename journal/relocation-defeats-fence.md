# Lost nodes are not fenced after a relocation

## How it showed

An independent check by a model moved two of five nodes while the other three were down, and ran `node relocate` and `recover` without them. The three then restarted, fully connected,
and served the old balance and acknowledged writes for good. It found the same cause for the other order, a recovery and a later relocation. No release had the command.

## Cause

The lost stores keep the previous cluster ID, and a fence was exchanged only within one ID.

## Fix

Fencing by store ID alone was rejected. The relocated nodes may be copies, and a recovery on them would then stop the running originals, and give them a topology with the copies' addresses.

| Order | Rule | Why it is safe |
|---|---|---|
| Relocation, then recovery | The command refuses unless its nodes are a majority of every shard's voters | The nodes that keep the previous ID cannot serve by themselves |
| Recovery, then relocation | The topology records the cluster ID of each store that is already lost. Nodes fence such a store under that ID, and it fences itself if it reaches one of them | That fence was decided before the copies, if any, were separated, so the originals have it too |

The fence is the lost store's own topology with the lost store IDs added, so no new address spreads under the previous ID.

## Cost

If a shard has lost its majority and the other nodes have moved too, they must return to their registered addresses for `recover`, or a backup must be restored. That was so before the command existed.
A lost store does not know the new addresses, so it can serve until a relocated node polls it. That takes about a second while it is in the topology, and one second per node after its removal.

## Tests

`TestRelocation_LeavesNoMajorityWithThePreviousID`, `TestRelocation_KeepsTheFenceOfAnEarlierRecovery` and `TestRelocation_FencesLostStoresThatReachARelocatedNodeBeforeTheyServe`.

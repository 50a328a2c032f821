---
kind: bug
area: identity
status: current
---
# A rebuild erased a volume that only earlier releases had used

**Found by** an independent check by a model, on real processes.

**How it showed.** Two nodes of a cluster of 504bdeb exchanged their `log/` volumes with two of another cluster for 15 s. That cluster rebuilt its nodes, and an acknowledged write was lost.

**Cause.** A volume without a [label](subdirectory-of-another-store.md) counted as the store's own, because a crash or a full disk can leave a store with only one label.

**Fix.** The data directory gets a third label once the other two are durable. From then on, a subdirectory with `control` or `FORMAT` but no label is another store's: a start does not open it, and a rebuild does not erase it.

The rule only refuses, and these cases keep it from refusing the store's own volumes:

- A crash or a full disk before the third label leaves the previous behavior, and the next start tries again.
- An erasure removes the third label first. An earlier release leaves it, but its next store has another ID. A start with `discard` ignores the rule.
- A running store can write into a subdirectory that someone has emptied. It never rewrites `FORMAT`, but it rewrites `control`. So a store that closes without one of its labels removes the third.
- A new volume with unrelated files has neither of those names.

**Rejected.** The first version stored the ID in a file's content. One unreadable sector would then have stopped every start.
A start also failed to restrict the mode of the third label at first, which `TestCommands_CreateFilesForTheOwnerOnly` found.

**Cost.** The first start creates one more file. The node waits until an operator empties the volume if that is a copy of its own from before the upgrade, or if its label was deleted while the node was stopped or before it was killed.

## What remains

A node without the third label cannot tell an unlabeled volume from its own. That is so if this release has never opened its store, if it has lost its `identity`, or if it crashed during an erasure.
To refuse in those cases too would stop the rebuild of every store that is found damaged at its upgrade. `test/repro/rebuild_erases_unlabeled_volume.py` shows the first case.

**Tests.** `TestRebuild_KeepsAVolumeOfAnEarlierRelease`, with the mutations `unlabeled_volume_opened` and `unlabeled_volume_erased`, `TestStore_OpensAVolumeThatHadNoRoomForItsLabel` and `TestRebuild_ErasesAVolumeThatLostItsLabelWhileTheStoreRan`.
On real processes, a labeled node also served after rollbacks to 651ab25 and 504bdeb, and after rebuilds by 504bdeb and a6236d2.

---
kind: decision
area: identity
status: current
supersedes: [unlabeled-volume-erased.md]
---
# No rebuild erases an unlabeled volume

**Problem.** A rebuild refused an unlabeled `log/` or `tables/` only if the data directory had its own label. Without it, the
rebuild erased another cluster's volume, and an acknowledged write was lost. Three states lacked that label: a store
of an earlier release, a store without `identity`, and a crash during an erasure.

| Option | Result |
|---|---|
| Refuse every unlabeled volume, and nothing else | The start labeled the foreign volume as soon as it had opened it, so the rebuild erased it as its own |
| Label only once the replicas are current, and nothing else | The rebuild still erases a volume without a label |
| Both | Chosen |

The refusal needs more than that. The labels were removed before an erasure and added after a creation, so a crash in
either left the store's own files unlabeled. Exempting a start with `discard` would keep the third state. Now a creation
writes the labels first, an erasure removes them last, and `discard` lists the store IDs that it may erase. The rule has
no exception.

A running store can write into a subdirectory that someone has emptied. It restores the label when it closes.

**Cost.** A store without labels that is damaged at its first start waits until an operator empties it, and `status` says
so. Every store that `9b471f3` has opened has labels.

**Tests.** `TestRebuild_KeepsAnUnlabeledVolumeWithoutALabeledDirectory`, `TestStore_IsLabeledOnlyOnceItsReplicasAreCurrent`
and `TestRebuild_ContinuesAfterACrashAtEachStep`, each with a mutation.

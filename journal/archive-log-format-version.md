---
kind: bug
area: backup
status: current
---
# The log of an archive that spans an upgrade has the old format version

**Found by** an independent check by a model, on real processes.

**How it showed.** Until the archive's next backup, `992f56b7` called it damaged, instead of too new. This release's `restore` installed its state on nodes of `992f56b7`, with exit status 0. No record was wrong.

**Cause.** Every segment had version 5, and a restore point took its version only from its snapshots.

**Fix.** A segment's header has the cluster's reserved format version at its newest restore point, in a field and in its envelope. A restore point has the highest version of its snapshots and its log.
A backup at every rise of the version would have copied all data, and left the same window until its end.

**Cost.** One field in the header, and one in the manifest. The archiver learns the version from its periodic refresh of the topology, so points of that interval can still have the old one.
An archiver of `992f56b7` writes none, which is why the upgrade replaces it with the last node.

**Test.** `TestSegment_HasTheFormatVersionOfItsRestorePoint`. In the check's script, both commands now name the format version.

---
kind: bug
area: recovery
status: current
---
# The abandoned disk of a witness condemned a trusted store

**Found by** an independent check by a model of the [list of witnesses](new-history-reuses-versions.md), on real processes.

**How it showed.** Two of three nodes were trusted on old copies, and acknowledged 100 increments. One then started with its original disk again. The *other* node became `damaged`, and
`backup --from-survivors` took the abandoned replica, at index 9 instead of 104.

**Cause.** A witness is a store ID, which all copies of a disk share. Each of the two had seen a position that the other lacked, and the called node compares first. A starting node is the one that calls.

**Fix.** A trusted store takes a witness's proof only from the answer to its own call, because the witness has then accepted the store's sighting. After a call with such a proof, it calls back.
The abandoned disk is now the one that becomes `damaged`. Recording each witness's boot was rejected, because a hello does not show which boots precede its own.

**Cost.** A real rollback of a trusted store can be noticed one call later. Its start calls every peer that it has seen anyway.

**Test.** `TestTrustDisks_TakesNoProofFromTheAbandonedDiskOfAWitness`.

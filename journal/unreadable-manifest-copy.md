---
kind: bug
area: damage
status: current
---
# An unreadable copy of the MANIFEST stopped every start

**Found by** an independent check by a model, as a lead from reading. A test on the simulated disk confirmed it.

**How it showed.** Reads of `MANIFEST-000001.copy` returned EIO. The engine did not open, although the MANIFEST was intact.

**Cause.** A start reads both files to find the one with more valid records, and returned an I/O error of either. So the copy doubled the sectors that can stop a start.

**Fix.** If the MANIFEST is valid up to its last byte, the start logs the error and writes a new copy. Such a MANIFEST has every record that counts, and a missing copy was already accepted.

**What remains.** With an invalid last record, the start still fails, because only the copy tells a torn record from a damaged one. An I/O error in the MANIFEST itself fails a start too, like [any other](io-errors.md).

**Cost.** None.

**Tests.** `TestOpen_ReplacesAnUnreadableCopyOnlyOfAnIntactManifest` and the mutation `damaged_manifest_opens_without_its_copy`.

---
kind: bug
area: formats
status: current
---
# New fields changed the checksum of a shard's state between releases

**Found by** an independent check by a model, on real processes. No release has it.

**How it showed.** After a membership change of a shard that had once been recovered, nodes of format version 4 could not install its snapshots, `verify` called them divergent, and backups restored across the two releases in neither direction.

**Cause.** Each side computes the checksum from its own encoding of the state, which has unknown fields last. The [absences](missed-removal.md) took the numbers 5 to 7 of `Membership`, below the 60 of `origin`. We had assumed that a field which an old release keeps is harmless.

**Fix.** The fields have the numbers 61 to 63. The check's script passes with them.

**Test.** `TestAppliedState_HasTheSameEncodingInTheReleaseOfFormatVersion4`.

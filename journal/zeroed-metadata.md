---
kind: bug
area: damage
status: current
---
# A zeroed metadata file condemned the store

**Found by** an independent check by a model.

**How it showed.** A node whose `identity` or `topology` was zeroed became `damaged`, although the file's copy was intact. On a majority, its shards stopped.

**Cause.** The only evidence that a copy was current was the bytes that it shared with the damaged file. An outdated topology can lack a fence, so a copy without evidence must not be used.

**Fix.** After the copy, a stamp with its checksum is stored at the file's temporary path. Every release since 1.0.0 writes a file at that path and renames it, so the file cannot change while the stamp stays. That covers a crash, a full disk and a rollback.
A missing file is not restored, because an earlier release leaves the copy and the stamp when it erases a store.

Modification times were rejected, because clocks step. A hard link to the file would not survive a copy of the directory.

**Cost.** Two more syncs per topology. A file that is zeroed before this release has stamped its copy still condemns the store.

**Tests.** `TestZeroedMetadata_OfAllNodesCondemnsNoStore` and `TestRestoreFromCopy_RestoresAnErasedFileUnlessItWasReplaced`.

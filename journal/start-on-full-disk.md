---
kind: bug
area: space
status: current
---
# A start failed on a disk that obsolete tables had filled

**Found by** a model that followed a lead: a start fails with 0 bytes free.

**How it showed.** With a table file that the MANIFEST does not list, and no free space, `Open` failed with `ENOSPC`. A crash leaves such files: the output of a compaction that [does not fit](full-disks.md), and the pool.

**Cause.** Pebble deletes them only after it has written a new MANIFEST, and the start replaces the old one even earlier. Both need space, and an operator cannot tell those files from live ones.

**Fix.** When space is short, the start lists the live tables with a read-only open, and deletes the others. Before that it overwrites the MANIFEST in place and syncs it, because the record that has made a table obsolete may be in the page cache only.
It does so only beside a valid copy that is not ahead, so a torn write loses no record, and no table of a record that only the copy has is deleted.

A preallocated file was rejected. It would have to grow with the MANIFEST on every node, and another program can take its space as soon as it is released.

**What remains.** If another program has taken all space, a start can still fail, with an error that says so. The node starts once some of that space is free.

**Cost.** One more read of the MANIFEST at a start with less than the engine's reserve free.

**Test.** `TestOpen_OnAFullDiskFreesTheOutputOfAnInterruptedCompaction`.

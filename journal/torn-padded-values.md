---
kind: bug
area: storage
status: current
---
# A torn write of a padded value counted as a certain loss

**Found by** an independent check by a model, on real processes, before the [parity](damaged-last-frame.md#parity) was released.

**How it showed.** A power loss left one block of a value unwritten on three of five nodes. The value was zeros with two short fields. All five nodes ran, and the shard waited for `trust-disks`.

**Cause.** A parity that differs in at most 16 bits was taken for flipped bits. But sparse data differs from a stale sector of zeros in few bits, and the errors of equal sectors cancel.

**Fix.** Such a loss is only possible, not certain, if a sector of the payload has one byte value in all but 16 bytes. Every stale sector of a new segment is like that, and so is old padding.

**Rejected.** A search for the bits, confirmed by the digest, needs the number of sectors to the power of the number of bits. Dropping the finding would let two flipped bits in two sectors lose a single replica's write again.

**What remains.** Flips in several sectors of a frame with a uniform sector are a possible loss, as they were in format version 4. In a reused segment, stale sectors
that are not uniform and differ from the new ones in 1 to 16 bits in all still count as a certain loss, which asks for an operator and loses nothing.

**Test.** `TestOpen_TakesATornPaddedValueForNoCertainLoss`.

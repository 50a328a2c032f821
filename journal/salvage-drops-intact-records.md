---
kind: bug
area: damage
status: current
---
# The salvage dropped intact records

**Found by** an independent check by a model, on real processes.

**How it showed.** One account with a UUID as its partition key had 3,000 records. After one flipped bit on every replica, 2,922 were readable. After the salvage
2,849 of those failed as lost, and the file with their last copy was deleted.

**Cause.** The salvage bisected the key space for the end of the damage, by the first 32 bytes of the keys, so the range reached to the end of the partition. It listed
the keys of a table only up to its first damaged block. The bisection also assumed one damaged block: with two it could join both, and all between them, into one range.

**Fix.** The salvage merges the table files itself, with one cursor per table of level 0 and per other level. A cursor that fails at a block finds that block in the
table's index, records its keys as lost, and continues with the next. An older record in that range is dropped only if the table's Bloom filter may have its key.

- The damaged file is linked into `salvaged/` before it leaves the database, and stays until the replica is repaired or replaced.
- The filter is stored beside it. Before, every absent key in a lost range was refused, and so was each new idempotency key there. A block of level 0 can span much of a shard.
- The salvage waits for running compactions. One could have deleted a file that it was about to open, which counts as corruption of the store.

**Rejected.** A longer bisection is still wrong for two blocks. Asking the kept file for a key, in place of a stored filter, is unsound: if the block reads correctly
later and lacks the key, the answer would be "absent" for a key whose older record was dropped.

**Limits.** With a damaged top-level index, footer, metaindex or properties block, no lookup can read the table, and its whole range is lost. Its data blocks survive in the kept file.

**Cost.** The kept files, and one read of a filter for each lookup of an absent key in a lost range. The code now knows the footer and the index of Pebble's pinned table format.
The state key is unchanged, so an earlier release reads it, and refuses every absent key in a range.

**Tests.** `TestSalvage_KeepsEveryRecordOutsideTheDamagedBlocks` and `TestSalvage_LosesNoReadableRecordWhereverTheDamageIs` fail without the fix.

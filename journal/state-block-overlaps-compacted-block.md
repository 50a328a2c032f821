---
kind: bug
area: damage
status: open
---
# A damaged state block overlapped every gap of a compacted table

**Found by** an independent check by a model, on real processes. It is the rest of [an earlier bug](unloaded-repair-sources.md), and is fixed in part.

**How it showed.** One replica could not read a compacted record. The two others could not read the block with their applied state, which spans that record's key. No replica was repaired.

**Cause.** A compacted table's gap covers all log indexes, so it shares one with the gap of any flush. The merge cannot exclude a record that was in all these blocks.

**Fix.** A source that is not loaded replays its log from the first index of its last flush, and omits that flush's gaps. If the log lacks one of those entries, or cannot read it, the page is as before.

**Why it is safe.** A gap's index range includes every change in its blocks. The entries are committed and hold whole records, so the replay gives each key that they change its last version, whatever the tables have.
Every other key had no version in those blocks. A page without a gap at a key is therefore certain of it, as it already was of an absent key.

**Wrong guess.** I first removed only the gaps, and kept each entry's `may_be_outdated`. The simulation stayed blocked: the damaged table's Bloom filter matched two of three older keys that differed from its own in the last byte.
The merge now ignores that flag where the page has no gap, unless the record is unreadable.

**Cost.** Each such page reads the entries of one more flush. Earlier flushes are not replayed, which bounds that.

## What remains

The repair still stops if the log has dropped the flush's first entry, or if no earlier flush's table remains to bound its indexes. The script now fills the log, and is still an expected failure. Its former scenario is its control.

| Option | Verdict |
|---|---|
| Shorten the gap to the dropped entries | Any rest still shares an index with a compacted gap |
| Exclude from a compacted gap the indexes of the replica's intact flushes | Not built. A flush's range is an upper bound: it widens when an earlier table is compacted or unreadable, and an excise removes keys from it. Subtracting it would take a lost record for absent |
| Store exact index bounds in flushes and compactions | Not built. It changes the format, and covers no existing table |

**Tests.** `TestUnloadedReplicas_ReplaceTheDamagedBlocksOfTheirLastFlushFromTheLog` has a record that only the logs can give, and two mutations. `TestRewindLastFlush_RemovesOnlyTheGapsWhoseEntriesAreInTheLog` covers a truncated log.

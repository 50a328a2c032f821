---
kind: bug
area: client
status: current
---
# Reused versions

An independent check by a model found four ways in which a version named two contents, or an export could not be imported.

## A declined transaction

A transaction debited an amount and then a fee from one balance, and failed on the fee. Its result had the version of the first debit, which was discarded, so the
next write of the key got that version. A put with it as its condition overwrote a credit.

The result now has the version 2^64-1, which no key has. The stored version would be worse: it would name the stored value, but come with the uncommitted one, and a
caller could compute from that and win its compare-and-set. Skipping the discarded versions would need a log effect for each decline.
Test: `TestDeclinedTransaction_ReportsNoVersionThatALaterWriteGets`.

## A file without versions in successive clusters

Only an export's `version_counter` raised the counters, so two clusters that were filled from one user-written file assigned equal versions.

Starting every shard at its creation time was the first plan. It would make all versions 16 digits long and each record 4 bytes larger, also in clusters that never import.
Instead every import first raises all shards to the cluster time in microseconds. The leader supplies the time, so a writer may ask for it, and the command's clock does not matter.
It costs one write per shard, and an import now needs every shard, also those for which it has no line. Two clusters that applications fill without an import still count from 0 each.
Test: `TestImport_LetsNoVersionOfAnEarlierClusterWithTheSameUnversionedFileMatch`.

## A key that an input lists again after its expiry

The [fence](import-export.md#versions-of-absent-keys) assumed that one import lists a key once.

| Option | Result |
|---|---|
| Drop the fence once the earliest imported expiry passes | Rejected: tokens expire all the time, so an export would lose nearly all versions |
| Trust only inputs with an export's first line | Rejected: earlier exports and split ones have none, and an edited export has one |
| A tombstone per expiring record until the import ends | Not built: a new kind of record, and a second lookup per line |
| The command proves from the order that a key is new | Chosen |

An export lists the keys of a slot in ascending order. The command keeps the highest key and version of the expiring lines of each slot. A line that exceeds neither is sent
without the import's ID, which makes the shard set a new fence. That costs at most 64 MiB. A resumed import now decodes the lines that it skips, and a shuffled export
with expiring records gets new versions, which the summary counts. Test: `TestImport_GivesANewVersionToAKeyThatIsListedAgainAfterItsExpiry`.

## The highest version

After an import of version 2^62, the next write had a version that `import` refused. Any fixed limit has that edge. A version above 2^62 is now valid, and is kept if
the shard's counter is already above it, as it is after an export's `version_counter`. A user-written `version_counter` near 2^63 still has the edge, and is refused clearly there.
Test: `TestExport_IsImportedWithItsVersionsAfterAnImportOfTheHighestVersion`.

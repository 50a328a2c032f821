---
kind: decision
area: upgrade
status: current
---
# Format version 6 ends the rolling upgrade from `9b471f3`

**Problem.** Several fixes store what `992f56b7` would misread, such as the origin of an intent and the name of an erasure in the log. [Formats](../docs/internals/formats.md#format-version) lists them.

| Option | Gain | Cost |
|---|---|---|
| Run beside versions 4 and 5 | A rolling upgrade from `9b471f3` remains | Every fix has three behaviors to test, and about 15 gates for version 5 stay |
| Run only beside version 5 | About 250 lines fewer. Transactions, cuts and the feed need no gate | A cluster of `9b471f3` upgrades to `992f56b7` first, or stops all nodes |

**Decision.** The second, as for each earlier version. The peer protocol's version rises with it, which keeps older releases out of a cluster that has not reached version 5.

The fixture of version 5 was written by `992f56b7` before any change. It has a transfer across shards, open holds, an unfinished import and an archive.

**What failed.** The consensus tests' links reported no flags, which only the deleted gate had made harmless: a leader with down voters then handed over to a voter that seemed to reach them.
The mock now declines leadership as a real node does.

**Tests.** `TestExternalUpgrade_KeepsHoldsTransactionsImportsFeedsAndArchives` kills and upgrades one node at a time under transfers and holds, with the previous release's feed, archive and import.

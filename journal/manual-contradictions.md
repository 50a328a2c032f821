---
kind: bug
area: docs
status: open
---
# Pages of the manual contradicted each other and the product

**Found by** an independent check by a model, which listed the manual's promises and followed its recipes.

**Cause.** A summary stated a rule without the exception that its reference page has, and examples were edited apart from each other.

**Fix.** The summaries of TTLs, erasure, undecided transactions, `overloaded`, full disks and `cluster-id` now agree with their reference pages. The certificate `payments` covers the keys of the manual's transfers,
the commands for an undo name the archive's location and identity, and the release of a hold at its expiry has no compare-and-set.
`TestManual_*` runs the commands of the undo, the transfers and the hold from the text of their pages, and `TestManual_RunsThePaymentOfEachLanguagePage` the first program of each library.
The undo first hung there, because `examples/undo` ignored `ONELOG_TLS_*`. It now reads them. Recipes that are only prose, such as the table of a hold and its capture, run as the programs in `examples/`.

**Where the product is weaker than the summary was,** only the page has changed. Three of the four stronger statements cannot be kept together with the other promises:

| Stronger statement | Why not |
|---|---|
| A TTL is a minimum, whatever the wall clocks show when all nodes start | Take two runs: a stop of 10 minutes with right clocks, and one of a second with clocks that then are 10 minutes ahead. Disks, clocks and messages are the same in both, so the nodes act alike. A record with 5 minutes left must be gone in the first and present in the second. Only a system that never counts a stop keeps the minimum, and it serves expired leases and holds after every outage. `TestExpectedFailure_TTLOutlastsAStartOfAllNodesWithClocksAhead` shows the second run |
| A full disk serves every delete | A delete with an idempotency key must keep its result for the retention, even if it frees nothing. Any number of them can arrive within that time, and no finite disk holds their results. Without the result, a repeat would delete a later record. They are [served until half of the reserve's base is used](reserve-used-up.md) |
| A saturated key slows no other key | Shards share one log and its syncs, which the batching of appends promises. A write that arrives during a sync waits for it, and a saturated key makes a sync run at all times. Only a disk and cores for each shard avoid that. The promise that remains is that no other key is refused |

**Not fixed.** A cut delays the transactions across shards of that moment by about two commits. That is no necessity: a design that orders all commits by a timestamp could cut without a hold.
The [three other options](change-feed.md#cuts-with-whole-transactions) in this design give cuts that are no state of the cluster, or none under load, and no further one was attempted. A *slow* consumer delays no write,
and further consumers add no hold.

The [missed goals](goals-and-results.md) have moved from the manual to the journal. Releases are still named by their commits, because none has another name.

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

**Not fixed.** Where the product is weaker than the summary was, only the page has changed:

- Wall clocks that are ahead at a start of all nodes end TTLs early. A node cannot tell that from a longer stop. `TestExpectedFailure_TTLOutlastsAStartOfAllNodesWithClocksAhead` shows it.
- Cuts delay transactions, a saturated key raises the p99 of other shards, and a full disk refuses a delete with an idempotency key.

The [missed goals](goals-and-results.md) have moved from the manual to the journal. Releases are still named by their commits, because none has another name.

---
kind: bug
area: api
status: current
---
# An omitted or erased result read as an absent key, and two recipes gave wrong answers

## How it showed

Independent checks by models found these:

| Fault | Cause |
|---|---|
| The resolve of a transfer reported the credited account as absent | An omitted result was an empty one, and version 0 means absent. A repeat has its operations to tell them apart, and a resolve has not |
| After an erasure, the repeat of `onelog incr` printed the balance 0 | The text output ignored the mark |
| `resolve` called an applied transfer `cancelled` | The manual allowed any key of "the write's partition", but a transfer has several, and only the first one stores the result |
| The manual's retry loop never ended | `not_integer`, `overflow` and `cancelled` are stored under the key, and the loop ended only on applied or declined |

## Fix

`Result.is_omitted` is set at the evaluation, so it is stored, and reaches every interface. A decline that a certificate may not read in a resolve has it too.
Deriving it from the request in each library would have cost no bytes, but needs four copies of the rule, and cannot work for a resolve.

No server can know that another partition has an idempotency key. So a `cancelled` resolve names the partition key for which it holds, and the manual and the libraries say which key to pass.
That message is built for the response, so the stored cancellation has no partition key for an erasure to remove.

## Cost

Two bytes per omitted result, in the response and in the stored result. The previous release keeps the unknown field, so no format version is needed.

## Results that `992f56b7` has stored

They lack the mark, so a resolve still reported the credited account as absent until their retention ended. Such a record has only a digest of its operations, so
nothing tells an omitted result from an absent key. A resolve now marks every empty result in it, which claims nothing about the key. A repeat marks them by its operations.

A record of this release that has an empty result says so with `marks_omitted_results`, at 3 bytes. A payment has none. Marking the empty results of all records would need no field,
but a resolve could then never report an absent key. `TestStoredResult_TellsAnOmittedResultFromAnAbsentKey` covers both kinds of records.

## Tests

`TestUnknownOutcome` runs the manual's loop and its `resolve` command, and fails if its copy of the loop differs from the page. It compares the three kinds of results over HTTP and on the command line.
`test/conformance` checks the mark in all four libraries.

## Clients of `9b471f3`

They lack `is_erased`, and read an erased result as a counter of 0, as they did from `992f56b7`. Their outcome is right. A plain gRPC client of either release sends the same bytes, and one of
`992f56b7` is promised `applied` with the mark, so no response suits both.
Let two such clients, one of each release, repeat the same increment after an erasure. The node receives equal bytes, and so sends one response. `9b471f3` reports a failure only for an outcome other than `applied`,
an error, or another number of results, and `992f56b7` reads those fields alike. So either the older client reads 0, or the supported one takes an applied payment for a failed one.
The stream is no different: the fields that `992f56b7` has added to a batch are optional, so their absence identifies no release. `TestExternalExpectedFailure_ClientOfFormat4SeesAnErasedResult` shows it.

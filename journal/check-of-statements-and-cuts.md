---
kind: check
area: api
status: current
---
# A check of statements, on_expiry, cuts and admission

This is an independent check by a model, which wrote none of these features. It read the code behind each promise, and then tried it on five
processes of one host, with kills and pauses of one or two nodes.

## Findings

| Finding | Evidence | Result |
|---|---|---|
| An import into a new cluster lost versions. An overdue `on_expiry` removed the import fence, and so did a line that the export had deferred. A capture with `if_version` then failed as if its refund had run | 72,423 of 126,497 records got a new version | Fixed: 0 of 159,818 |
| `recover` read only the engine expiry, so a shard with only holds got no expiry delay | A hold of 40 s ran after 32 s, among survivors whose clocks were 8 s ahead | Fixed |
| An import runs overdue `on_expiry` in the order of its lines. If one deletes another such record, that record can still run its operations | 20,000 pairs, of which the first deletes the second 4 s before its refund: no refund in the source, 4,975 after an import | `export` refuses such a pair, which this check then confirmed in both key orders. A hand-written file can still have one |
| A write prefix without `{` can resolve the idempotency keys of every partition key, because `shop/{acct:7}` belongs to `acct:7`. It learns their outcomes and no value, and can cancel unused ones, which a write could already occupy | Tried with TLS | The table of roles now says so |

**Versions.** A record with `on_expiry` now counts as expiring when it is written, as one with a TTL does. Its expiry keeps the fence if the fence's import has stored
it, and the command marks the later lines of its slot as possible repeats, unless they are in the same export. The first attempt exempted only the record's
own removal. It still lost 89,586 of 159,818 versions, because the operations had a put with a TTL.

**Order.** No order of lines repairs that finding, because either record can run before the other is written. The operations have to wait for the end of their import.

## What held

| Attempt | Size |
|---|---|
| Two writes against two resolves per idempotency key, over HTTP and the Go client, with short timeouts. All answers agree with each other and with the data, appends keep real time, and a reverse scan has them all | 40,426 keys, 24 faults |
| Exports, with and without `--prefix`, and restored backups have a prefix of 12 chains of dependent writes, with all that was acknowledged before | 35 exports, 19 backups, 16 interruptions |
| Holds against captures, reads and scans at their deadlines, with frequent flushes. None ran twice, early or more than 0.6 s late. The books balance in exports, a restore, and imports, one of them killed four times | 80,127 expiries, 18 faults |
| Overload from 60 clients and 400 HTTP callers. No write that was "not applied" exists, and each applied one exists once | 2.8 million writes, 6,800 refusals, 12 faults |
| `recover` of all shards during a backup. The backup completed, with the writes from before and after it | Once |
| Holds on full disks, with a power loss amid their expiry, in the simulation | 12 schedules |
| Cancellations and append digits across export and import, appends beside 100 flushed keys of a user, and a resolve in the grace period | Once each |
| Roles for `resolve`, `check`, `append` and `on_expiry`, also in an import | Five certificates |
| Each new operation on a cluster of `9b471f3` and on a mixed one is refused. The old command gets `cancelled` | Once |

## Edits of fault tests since `fb672d6`

No test was deleted, and no assertion was weakened. Two edits changed a timing:

- `TestFirstWrite_AfterShardTimeWasSetBackSurvivesAStall` starts its calls about 90 ms later, so it no longer covers [the first 0.2 s after a rewind](first-write-after-rewind.md).
- `TestStoredTime_LimitsTheWallClocksOfAStartOfAllNodes` waits 3 s instead of 1 s for corrected clocks, because a majority of them now decides.

`TestFullDisks_KeepTheReserveFromNewReplicas` writes more, and requires more free space.
The mutation `export_counts_unlogged_time` covers only the export of a cluster before format version 5.

## Not tried

A backup across `trust-disks`, `on_expiry` across steps of the clocks other than in a recovery, backups beyond the log's retention budget, cut links, and gRPC's unary calls.

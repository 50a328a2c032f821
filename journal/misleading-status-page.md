---
kind: bug
area: monitoring
status: current
---
# The status page showed old text as current, and chance as hot shards

**Found by** an independent check by a model, in a browser.

| How it showed | Cause | Fix and test |
|---|---|---|
| A uniform 100 writes/s marked 37 shards as hot | With a mean far below one request per interval, a single request exceeds four times the mean | A hot shard also needs over 20 requests in the interval. `TestView_MarksNoShardAsHotUnderAUniformLoad` |
| A returning tab showed an old verdict | A hidden tab does not poll | It is gray until the next refresh. `TestExternalStatusPage_IsGrayUntilAReturningTabHasRefreshed` sends the event itself, and hides no real tab |
| Selected text stayed as it was | That keeps the selection | It is struck out once it differs. `TestExternalStatusPage_KeepsScrollPositionsAndSelections` |

The cost is that a shard with fewer than about 13 requests/s is not marked at the usual interval of 1.5 s.

## Moves, transfers and disk use

| How it showed | Cause | Fix and test |
|---|---|---|
| No progress while the replicas of a dead or draining node moved, or moved back | Only the plan has the pending moves, and the status read the published placements | A sample also fetches the plan. `TestExternalStatusPage_ShowsTheProgressOfMovesOnFifteenNodes` |
| Healthy nodes had "no contact with their leaders" during moves | The nodes answer at different times, and moves transfer leaders | Such a voter counts only in two polls in a row. `TestSampler_ShowsMovesAndNamesNoHealthyNode`, which showed it in 6 of 8 schedules |
| 200 transfers counted as 570 writes | The steps of a transaction shared the counters | They have their own, which the planner adds as load. 200 now count as 200. `TestStatus_CountsATransferAcrossShardsAsOneWrite` |
| Disk use counted reserved blocks | It was the size minus the available bytes | A node reports the used bytes. `TestStatus_OmitsReservedBlocksFromDiskUse` |

One further poll alone left 4 of 48 schedules with a named node: the voter was first seen in a later poll, or an earlier report was combined with a later placement. Now 100 of 100 pass.

On 15 nodes under load, three moves took 29, 60 and 31 s. In the first 10 s the estimates were between 0.6 and 6 times the time that remained, because replicas finish in batches. In the second halves they were at most 16 s off.

On 15 nodes with 300 shards, the page showed 765 to 916 writes/s for 800 transfers/s, and no hot shard at a uniform 100 writes/s. Disk use was 53%, as in `df`.

**Cost.** One read of the plan per poll. While a voter has no link, a sample takes one more poll and 250 ms. `status --check` also fails while a move is pending.

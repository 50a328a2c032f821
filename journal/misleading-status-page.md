---
kind: bug
area: monitoring
status: open
---
# The status page showed old text as current, and chance as hot shards

**Found by** an independent check by a model, in a browser.

| How it showed | Cause | Fix and test |
|---|---|---|
| A uniform 100 writes/s marked 37 shards as hot | With a mean far below one request per interval, a single request exceeds four times the mean | A hot shard also needs over 20 requests in the interval. `TestView_MarksNoShardAsHotUnderAUniformLoad` |
| A returning tab showed an old verdict | A hidden tab does not poll | It is gray until the next refresh. `TestExternalStatusPage_IsGrayUntilAReturningTabHasRefreshed` sends the event itself, and hides no real tab |
| Selected text stayed as it was | That keeps the selection | It is struck out once it differs. `TestExternalStatusPage_KeepsScrollPositionsAndSelections` |

The cost is that a shard with fewer than about 13 requests/s is not marked at the usual interval of 1.5 s.

**Not fixed.**

- `finishTask` counts the steps of a transaction as writes: 570 for 200 transfers. The planner reads the same counter as a shard's load, which the steps are, so the page needs a counter of its own.
  `test/repro/transfers_inflate_write_rate.py` is an expected failure.
- The page and `status` show no progress while the replicas of a dead or draining node move, and can name healthy nodes meanwhile. Disk use includes the reserved blocks. These have no test.

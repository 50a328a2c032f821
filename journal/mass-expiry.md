---
kind: bug
area: overload
status: current
---
# Holds that expired together slowed all writes

An independent check by a model let 1.5 million holds expire within a second. The p50 of unrelated writes rose from 6 to 210 ms. It also found that 512,000 blocked holds delayed the other refunds of their shard by up to 10 s.

## Causes

Each shard began a sweep of 256 records as soon as its last one was applied. So 167 shards kept 43,000 expiries in the queues of the requests. And all blocked records were repeated at the same multiple of 5 s, ahead of every later timer.

## Options

| Option | Outcome |
|---|---|
| Two sweeps per worker | The check's patch: a p50 of 9 ms, but the refunds took 16 s instead of 11. With a few due records in each shard, every sweep would wait for all others |
| **A window of records per worker, which shards take in turn** | A sweep reserves twice what the last one found, from 16 to 256. The window has 512 records, and two more per operation in progress, or saturated writes could create holds faster than they expire |
| Also wait for the [slowest replica](bulk-pacing.md) | Not built. A follower that always lags would delay refunds without a bound, while their bytes are bounded by the holds that exist |
| Spread the retries of blocked records by a hash of the key | Not built. 512,000 in 5 s are about all that a shard can do |
| **Repeat 256 blocked records per 25 ms** | Other refunds were at most 0.1 s late |

| | Before | After |
|---|---|---|
| Write p50 during the expiry, ms | 78, 89 | 10, 9, 9 |
| Seconds until all were refunded | 11, 11 | 13, 12, 11 |
| `hold` at saturation: p99 of the refunds' delay, ms | 191 | 120 |

The p50 is 1 to 2 ms without the expiry, and the five nodes share 8 cores, which the refunds keep busy.

## What the first version missed

An independent check by a model let 128 callers write 1.5 million holds in transactions of 50, and all of them expire at once. The window grew with the requests in progress, so the writes outran the sweeps.
749,000 refunds were pending at the end of the load, and took 29 s more. Without a window none was pending. The window now grows with the operations in progress, and none is pending.

## Slow commits delayed refunds

A sweep counts until its entry is applied, so even an idle worker expired only 512 records per commit. That exceeded the promised 2 s. The same check tried to release the window with the proposal, on a busy host:

| A sweep counts | Not at all | **Until it is applied** | Until it is proposed |
|---|---|---|---|
| Seconds to refund 100,000 holds, with 0, 10 and 30 ms added to each sync | 1.0, 1.1, 0.9 | 0.9, 2.8, 5.8 | 1.2, 1.0, 1.3 |
| Write p50 while 1.5 million expire, ms | Not repeated | 14, 13 | 16, 16, 176, 221 |
| Seconds until those were refunded | Not repeated | 18, 16 | 11, 11, 15, 17 |

The runs did not alternate, and the two slow ones ran at the same time. They may show the original bug, so the change was not kept.

A second attempt compared three designs on eight cores of a busy host. The weak followers are four nodes on two cores, with 800,000 holds.

| | Fixed window | Counts until it is proposed | That, and again once its commit takes twice the fastest | **192 records per millisecond of the fastest commit, at least 512** |
|---|---|---|---|---|
| Seconds to refund 100,000, with 10 ms per sync | 2.0, 2.2 | Not repeated | 0.9 | 0.9, 0.9 |
| With 30 ms | 3.8, 3.6 | Not repeated | 1.5, 1.4 | 0.9, 1.4 |
| Write p50 while 1.5 million expire, ms | 7, 9, 9 | 12, 13 | 11, 14 | 8, 9 |
| The highest p50 of a second with weak followers, ms | 7, 9, 7 | 29 | 39 | 116, 8, 10 |

The second and third design let a fast leader send without a bound for at least one commit. The chosen one is the fixed window for commits of up to 2 ms. The 116 ms did not return in two runs that alternated with the fixed window, and its cause is not known.
With slow syncs, the p50 of other writes stayed within 10 ms of its idle value, as with the fixed window.

The fastest commit must not come from the backlog itself, or the window would grow with the queues that it causes. The third design forgot it whenever one shard had no due record left. It now only falls until no shard has had one for a second.
So if the disks become slower during a backlog, the window follows only after it.

## Cost

A corrected counter releases its blocked records within 5 s plus 1 s per 10,000 of them, instead of within 5 s. Beyond 256 blocked records, several timers of one key may not merge.
A sweep counts in the window for 100 ms at most, so that a stalled shard does not keep it. With commits slower than that, the window no longer bounds the sweeps.

The tests are `TestSweeps_OfAWorkerTakeTurnsInItsWindow`, the `TestSweepWindow_` tests, `TestSweep_LeavesTheWindowIfItStallsOrItsLeadershipEnds` and `TestOnExpiry_DoesNotWaitForTheRetriesOfAllBlockedRecords`.

---
kind: bug
area: overload
status: open
---
# An overload of transactions can time out before credits begin

**Found by** an independent check by a model. Five nodes on two cores of a busy host got 50,000 writes/s of `transfer-hot` from 60 clients for 12 s, with a timeout of 2 s. The controller spread the leaders meanwhile.

| Nodes | Go client | Unknown outcomes in each run |
|---|---|---|
| `992f56b7` | The same | 0 and 289 |
| `1cc5c160` | The same | 2,937 |
| With [one rule](one-admission-rule.md) | The same | 204, 2,065, 6,032, 7,738 and 60,402 |
| With one rule | `992f56b7` | 0, 0 and 42,357 |

**Causes,** from traces of the two worst runs:

- Behind a slow participant, a shard has its results in batches over 200 ms apart, and counts as stalled. One home counted 902 of its 6,302 waiting writes, and gave no credits while they timed out.
  The model had 30,111 timeouts in 10 s.
- A worker's cycle takes all its input, and grew to over 1 s. The samples without a result merge into one stall, so the five rises took 2 s, and the backlog reached 20,000 writes.

**Tried.** A shard counted as stalled only after 200 ms plus its latest latency. That removed the model's timeouts. Real nodes had 9,822, 12,806 and 24,543, each more than the run without it that followed, so it was not kept.

**Fix of the first cause.** A shard is stalled only relative to the others: after twice the mean gap between the results of the shards that have any, and at least 200 ms. Each shard counts once in that mean,
so one slow shard beside fast ones is still no backlog of the node, which a limit per shard would not have kept. `TestController_GivesSlowShardsCreditsBeforeTheirRequestsTimeOut` has no timeout,
and `TestController_RefusesNothingBecauseOfOneSlowShard` guards the other side. The run with moving leaders was not repeated on real nodes.

**A lasting slowdown** had no limit but its backlog at the *usual* rate. At a third of the arrivals, that is half of the timeout only when a new request needs one and a half timeouts.
`TestSubmit_RefusesInASlowdownOnlyAfterHalfOfTheShortestTimeout` had shown it, and its timeout had been shortened from 20 to 14 s. It has 20 s again. A growth that has lasted for half of the timeout, without its longest stall,
is now overload once its backlog takes the whole timeout at its own rate. A new hot slot continues the age and the shortest timeout of that growth: without that, the test depended on when the slot became hot. Half of the timeout at that rate was not built: by calculation it fails `TestController_LimitsASlowdownOnlyAtHalfOfTheTimeout`.

**The second cause remains:** `TestExpectedFailure_LongCyclesGetNoCreditsBeforeTheirRequestsTimeOut`. Not tried: a bound on the tasks of one cycle, and counting the samples of a busy worker without results.

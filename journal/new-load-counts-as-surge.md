---
kind: bug
area: overload
status: open
---
# A slowdown at the start of a load causes refusals

**Found by** an independent check by a model, as [a loosened test](loosened-tests.md#the-edits-since-992f56b7). It is open, and was seen only in the model of a node.

The tests of the limiter slowed a node 0.3 or 1 s after its load had begun, and allowed no refusal. Their successors for [the one rule](one-admission-rule.md) wait for 5 s. With a timeout of 30 s:

| Seconds of load before the fault | 0.3 | 1 | 2 | 3 | 5 |
|---|---|---|---|---|---|
| 2 s at 30% of the speed causes refusals | Yes | Yes | No | No | No |
| Refusals of 41,000 requests while commits take up to 900 ms | 16,381 | 16,050 | 17,639 | 8,091 | 0 |

**Cause.** The usual arrival rate is a moving average over 3 s that starts at 0. A steady load exceeds 1.5 times that for 3.3 s, and so is a surge, whose backlog may add only 0.5 s.

**No fix was attempted.** An average that follows the first samples at once would take a load that begins as an overload for the usual one, and delay its credits for half of the timeout. That choice needs runs on real nodes.

**Test.** `TestExpectedFailure_ASlowdownAtTheStartOfALoadCausesNoRefusal`.

---
kind: bug
area: overload
status: current
---
# A busy participant bypassed admission control

Transactions that share one key outside their first partition, such as a fee account, fell to 4 to 7% of the capacity under a threefold overload. An independent check by a model found it,
with 32 increments of one partition key per transaction, spread leaders and a timeout of 400 ms.

## Causes and changes

| Cause | Change |
|---|---|
| The home released a request after two ticks of waiting for any vote, so it saw no backlog | It does so only if the shard has sent no vote in that time. A refusal or the answer to a query is no evidence, because a shard that cannot commit still sends those |
| An idle home took the latency for no queue, and aimed at 333 ms | A vote reports its delay, which counts in full. That includes the worker's previous cycle, for the wait in its inbox |
| A prepare had 1 s, whatever its caller's timeout was | The step has the remaining timeout, and is refused after half of it. With all of it, a full queue starts each step just in time to be aborted. The call keeps its 1 s, so a short timeout marks no shard as silent |
| After a refusal the home began another round, while the other parts had logged intents | The refusal ends a transaction of up to 64 KiB, and for 1 s the home asks that shard first |
| Commits waited behind prepares. Read in the code: intents then reach the 250 ms that cause queries | Internal steps start first |
| The hot slot covered only the first key, so every key was shed | It is found among all keys of the waiting writes, and clients match it against all keys |

These were not measured one by one, except as follows. The first version of all but the last row, with the previous controller, which ignored the reported delay, raised the check's script from 10, 11 and 40% of the capacity to
112, 120 and 154%, at 200 ms. `TestTransactions_WithASharedAccountKeepTheirGoodputUnderOverload` has an exclusive lock as its bottleneck: 0% before, and 106% after.

## Measurements

`go run ./bench/scenarios shared-account` on an idle host of 32 cores: one core per node, 33 shards per node, 300 clients, and 300 other transfers/s. A patch held the leaders spread or concentrated.
Each row is one run, two clusters shared the host in those with 5 nodes, and rates are per second. Every answer was verified, the money was conserved, and no request failed 5 s after the overload.

| Nodes, leaders, shared key | Code | Time | Capacity | Goodput | Other transfers that failed | Their p99, normal and under overload |
|---|---|---|---|---|---|---|
| 5, concentrated, credit | Before | 10 s | 7,100 | 11,000 | 82% | 14 and 75 ms |
| | After | 10 s | 13,900 | 11,300 | 0 | 140 ms under overload |
| 5, spread, credit | Before | 10 s | 25,600 | 27,600 | 76% | 33 and 733 ms |
| | After | 10 s | 38,300 | 29,000 | 0 | 76 ms under overload |
| | After | 60 s | 27,700 | 22,700 (82%) | 0 | 23 and 257 ms, while the host withheld CPU time |
| 5, spread, debit | After | 10 s | 36,900 | 27,800 (76%) | 0 | 209 ms under overload |
| 5, the controller's choice, credit | After | 10 s | 28,300 | 18,400 (65%), with 140 leader transfers | 0 | 200 ms under overload |
| 10, spread, credit | Before | 10 s | 62,900 | 58,500 (93%) | 86% | 27 and 108 ms |
| | After | 10 s | 60,100 | 57,500 (96%) | 0 | 103 ms under overload |
| 10, spread, debit | After | 60 s | 50,800 | 48,100 (95%) | 0 | 20 and 86 ms |
| 10, concentrated, credit | After | 10 s | 28,500 | 19,300 (68%) | 0 | 22 and 72 ms |

**This load saturates every leader before the shared account's, so the previous code does not collapse under it on dedicated cores.** It sheds the other keys instead. With ten spread nodes on three shared cores it fell to 32%.
The new code kept 102 and 106% there, but 73% in a run of 60 s whose onset took 10 s, and 109% for 60 s once timed-out requests moved the window too. The table precedes that change. Five concentrated nodes on the shared machine kept 96% for 60 s.

## What is not met

[A queue before the begin](hot-queue.md) has since changed the last two points.

- **90% of the capacity, in most rows.** The goodput is what it was, but the capacity is higher, probably because credits no longer limit its closed loop. That has 8,192 requests in flight, at 130 to 600 ms, and so larger batches than at 50 ms.
- **A p99 of other keys within twice the normal one.** A transfer needs as many cycles of a saturated worker as the busy transactions do, and its median is about two thirds of theirs.
  A target of 5 ms instead of 25 lowered that median from 30 to 14 ms, but the p99 only from 64 to 47 ms, and the goodput from 113 to 84%, in one noisy run each.
- **The first two seconds** have 11 to 94% of the capacity and up to 16,000 unknown outcomes, against 83 to 169% and up to 13,000 before. Nothing is refused until the credits start.

## What failed

- **Asking a shard first whenever its votes were slow.** If the delay is a wait for an exclusive lock, the further round holds that lock longer: 70% in the simulation. Taking a prepare
  whose caller has left for an overload did the same. The wrong guesses were the delay of lazy commits, repeated table reads and the intake interval.
- **The slot of the slowest vote as the hot slot.** If all nodes are busy, that is a random part, and 35% of the other transfers were shed.
- **The intake interval for hot writes** gave 85% against 82%, and 81% against 113% on the shared machine, so it was not kept.

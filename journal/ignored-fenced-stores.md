---
kind: bug
area: recovery
status: current
---
# A repeated recovery ignored two kinds of fenced store

**Found by** an independent check by a model, on real processes.

**How it showed.** Lost nodes returned intact with the only copies of a credit. A repeated `recover` reported that every shard had a majority, and the balance stayed at 10 instead of 61.

| The lost nodes | Cause | Fix |
|---|---|---|
| Had been removed from the cluster | The survey polled only the topology's nodes, and those that a listed fenced store knew | It also polls the topology's lost addresses |
| Had met the fence with format version 2 or 3, and were then upgraded | Those releases record the damage but store no fence, so the store never opened again | A store whose recorded damage is the fence opens as fenced |

**Cost.** Each survey of `recover` waits for a removed lost address that drops packets.

**Tests.** `TestRecover_CopiesTheFencedStoreOfARemovedNode` and `TestRecover_CopiesStoresThatAnEarlierReleaseHasStopped`.

---
kind: check
area: testing
status: current
---
# A check of the fixes for recovery, clocks, identity and the upgrade

This was an independent check by a model that had written none of the code. It read the code behind each promise, and then tried it on real processes.

## Found and fixed

| Find | Evidence | Fix |
|---|---|---|
| One late wall clock ended TTLs early | Five nodes started after a stop of an hour. One had the time of its stop, as a machine without a hardware clock does. It confirmed the [stored time](stored-cluster-time.md) for all, so new TTLs began an hour in the past. `accept-clock`, which `status` advised, deleted 16 of 16 holds of 30 minutes | Most wall clocks must agree. A connected peer without a report counts against, or the late node could confirm before its first query |
| So did a late wall clock on the leader | The same 16 of 16, while the cluster awaited `accept-clock` | A TTL starts at the upper median of the wall clocks, or at the leader's if that is later |
| A node served a cluster that its `cluster-id` did not name | A restored cluster reused one address of the old one, which still ran. With the old volume mounted again, that node [only warned](nodes-name-their-cluster.md), and accepted a second debit of a spent balance over HTTP | The start is refused. The warning existed for nodes that still name the backup's cluster, so the topology now records that ID |
| `status` advised `node replace` for a fenced store at another location | That command refuses such a store | It gives only the advice for fenced stores |
| The changelog omitted that `backup`, `export` and `recover` of `9b471f3` stop working | The first two retry until their timeout at format version 5. The third says that the upgraded nodes run an earlier release | An upgrade step |

After wrong wall clocks are corrected, the wait for `accept-clock` now lasts until a node has polled half of the others, at one per second. One test allowed 1 s for that, and now allows 3 s.
To accept every restored cluster, without recording its source, would have kept the third find for each cluster that was itself restored.

## Tried without a find

| Area | Attempts |
|---|---|
| `recover` | Paused minorities and majorities, and cut peer ports. Empty nodes without `cluster-id`. One and three fenced disks that return. A missing and an exchanged file in the backup. Commands killed at random times or overlapping, beside restarts and writes, in three shapes of cluster. `recover --lost-nodes` of `9b471f3` against upgraded nodes, which changes no shard |
| Survivors | A backup from two of five nodes, restored while the old cluster returned, on nodes that named it. Idempotency keys survived. In one of two runs it lacked three of the last writes, and had listed every shard as incomplete |
| One and two replicas | Every change of members and `recover` were refused. A returned disk served its data |
| Stored time | An outage of three days with payments, restarts and TTLs before `accept-clock`. Starts with clocks ahead and behind, seconds after an expiry. Four of five files damaged, empty or missing. Three copysets that started 5 s apart |
| Identity | Another cluster's `log/` or `tables/`, with and without a label, after a kill during an erasure: eight cases. Exchanged data directories. Five kills between `node replace` and the join |
| Upgrade | Five nodes under verified payments from the old and the new client: four upgraded, all four rolled back, three disks emptied, and then all upgraded. No error and no wrong answer |
| Errors | Flipped, truncated, exchanged and deleted tables. No error named another request's key, and no key reached a log, `/readyz` or `/metrics` |

The attempt with full disks gave no verdict on the stored time: another program took all free space, and a node then failed to start, as those of `9b471f3` do.

## The earlier reproduction scripts

| Result | Of the 125 for earlier bugs | Of the 14 for these fixes |
|---|---|---|
| Passes, with a cluster ID in its setup | 107 | 9 |
| The trigger is refused now | 11 | 5 |
| A known issue, as before | 3 | 0 |
| Outdated before | 4 | 0 |
| A regression | 0 | 0 |

Four of the passing scripts pass only because `--lost-nodes` is refused. Two of those, and four of the 11, were run again with empty nodes at the lost addresses,
and pass. So does the script of the unlabeled volume, with a stop of all nodes in place of its rolling upgrade.

## A wrong guess

The stored time is up to 5 s old, so a record that had expired just before a power loss might have returned. None of 24 did, because a shard logs an expiry before it answers by it.

---
kind: bug
area: time
status: current
---
# A node that outlasted an outage made accept-clock delete live records

**Found by** an independent check by a model, on real processes.

**How it showed.** Four of five nodes were off for 16 minutes, and started while the fifth was unreachable. `status` advised `accept-clock`, which ended 40 of 40 fresh records with a TTL of 10 minutes, and refunded a hold.
The same happened after a full stop with one node of an earlier release.

**Cause.** TTLs start at the wall clocks until the [stored time](stored-cluster-time.md) is confirmed. The confirmation was one flag, which any report without `awaits_accept_clock` set, and nothing cleared.
The survivor's report was about another time, and the earlier release had no such field.

A lead held too, in a copyset that starts alone. The majority of wall clocks counted only the nodes that had started, so two machines without a hardware clock confirmed the time of their stop.

**Fix.** A confirmation is a time instead of a flag, and counts only while cluster time agrees with it. So a report about another time confirms nothing, and a step withdraws it.
A new field of the status carries it, because the absence of the old one proves nothing. The wall clocks need a majority of all nodes, and until then the missing ones count as the latest.

| Option | Verdict |
|---|---|
| Take no confirmation from reports | A node that restarts while all wall clocks are wrong would lengthen its TTLs, which a running cluster promises to ignore |
| Confirm again only by the wall clocks after `accept-clock` | A node polls one other per second, so `status` would still advise the command for 23 s on 45 nodes |
| Refuse TTLs while most nodes are down after a start | It would cover the case below, but stop holds in every shard that has a majority and right clocks |

**What failed.** The first version let reports from before a step confirm the time after it. The new simulation found that in 2 of 20 seeds.

A second check then lost 28 of 60 records in the shards that nodes of `992f56b7` led, because those took an upgraded survivor's status for a confirmation. Below format version 6, a status for a peer
therefore always has `awaits_accept_clock`. A survivor that itself runs `992f56b7` still misleads the other nodes of that release.

**Cost.** If at most half of the nodes have started, one wall clock that is ahead lengthens the TTLs of all. `status` names only the waiting nodes whose wall clock differs.

**What remains.** While every running node has booted with the time of its stop, nothing shows the outage, and TTLs start at that time.
The two cases of an upgrade from `992f56b7` are in [their own entry](confirmations-of-the-previous-release.md).

**Tests.** `TestOutage_OfAnyNodesInAnyOrderEndsNoRecordEarly` stops any subset for a minute to 8 hours, with up to two stopped clocks, and writes through each leader as the nodes return in any order. The `TestAwaitsAcceptance_` tests cover each rule.

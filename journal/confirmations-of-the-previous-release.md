---
kind: bug
area: time
status: current
---
# A confirmation of `992f56b7` may be right or wrong

**Found by** independent checks by a model of [an earlier fix](returning-node-ends-ttl-early.md), on real processes.

| How it showed | Cause |
|---|---|
| During an upgrade, `accept-clock` ended records early in the shards that `992f56b7` led | A node of that release had outlasted an outage, and had confirmed the others' late time |
| After an upgrade while most wall clocks were over 10 s ahead, TTLs were longer by that lead | The upgraded nodes therefore took no confirmation from that release |

**Fix.** That error needs a start that has not believed the wall clocks, and so a lead of 15 minutes. Below it, an upgraded node now takes the confirmation, by the wall clocks of a majority.
From there on, `accept-clock` refuses while a node of that release has one, and names the safe order: upgrade, wait for the longest TTL, and accept.

**Cost.** `accept-clock` also refuses after a long suspension of all machines, until they are upgraded. An upgraded node inherits one more error of that release: most of the nodes
that start first have no hardware clock, and the outage is shorter than 15 minutes.

## What no release can fix

**A lead of 15 minutes or more.** Take two clusters of `992f56b7` whose wall clocks are an hour ahead of cluster time. In one they have stepped, and in the other a survivor has confirmed the time after an outage of an hour.
Their statuses and stored times can be equal. The first needs TTLs that start at cluster time, and in the second `accept-clock` ends those early. So the upgraded nodes choose the longer TTL.
The generation of the stored time rises when the survivor steps back, but not if it stays down for longer than the outage, so it proves nothing. `test/repro/upgrade_loses_clock_confirmation.py` remains.

**Records that the misled release has stored.** A record has a deadline, but not its start. One with a TTL of 10 minutes from after the outage equals one from just before it, whose time has really passed, and which the command
is meant to end. Once the nodes are upgraded, nothing shows that they were misled. `test/repro/previous_leader_ends_ttl_early.py` now shows an `accept-clock` without the wait.

**Wall clocks that are ahead at a start of all nodes.** A stop of one second with clocks 12 minutes ahead leaves the same disks and clocks as a stop of 12 minutes with right ones. The first must keep a record with a
TTL of 10 minutes, and the second must end it. Believing no outage would make every power loss delay all expiries until an operator acts. The fault model excludes this case, and `TestExpectedFailure_TTLOutlastsAStartOfAllNodesWithClocksAhead` shows it.

**Tests.** `TestAwaitsAcceptance_TakesAConfirmationOfThePreviousReleaseUnlessALongOutageMayPrecedeIt` and `TestCheckPreviousRelease_RefusesAStepThatWouldEndItsRecordsEarly`. On real processes, both scripts passed in their earlier form, the first with a lead of 10 minutes.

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

## A refusal that outlasts the upgrade

The refusal ended with the last node of `992f56b7`, and `accept-clock` then ended 40 of 60 fresh records. This entry had claimed that nothing shows the error after the upgrade. That was wrong for a rolling one: each upgraded node sees it in the others' statuses.

A node without a confirmation now notes that, stores it with its time, and reports it to the others, until cluster time is confirmed. The command then refuses without `--end-early-ttls`.
On real processes it ended 0 of 60 records, also refused after a restart of all nodes, and stepped with the flag. The tests are `TestHasEarlyTTLs_OutlastsThePreviousReleaseAndEndsWithAConfirmation` and `TestCheckEarlyTTLs_RefusesAStepAfterTheUpgrade`.

| Option | Why not |
|---|---|
| End the refusal at the shards' last expiry | One record with a TTL of a year would keep all others late for as long |
| Extend the records up to the shard's last version by the step | It would need no refusal. But it also extends absolute deadlines, and changes how the tables, the timers, the feed and exports read an expiry. Not tried |
| Take the old release's confirmation at any lead, since the step is now refused | That fixes the longer TTLs below. But in a misled cluster the upgraded nodes would then start TTLs too early as well, so no wait would end them |
| Compare the stored time with its file's modification time | It would cover an upgrade of all nodes at once. But every copy of a data directory changes that time |

## An upgrade of all nodes at once

No upgraded node had then seen the old release, and `accept-clock` again ended the records. The refusal needed evidence of the error, where it should need evidence against it.
The old release stores its time without the flag, so a missing flag now counts as set. A confirmation clears it, which right clocks give at the start.
The nodes also refuse the step themselves, because the command of `992f56b7` has no check.

**Cost.** The command also needs `--end-early-ttls` after an upgrade that includes an honest stop of over 15 minutes, which leaves the same files. `dev` passes it.

**Test.** `TestStoredTime_OfThePreviousReleaseRefusesAStepForward` replaces the script, in which 0 of 60 records now end.

## What no release can fix

**A lead of 15 minutes or more.** Take two clusters of `992f56b7` whose wall clocks are an hour ahead of cluster time. In one they have stepped, and in the other a survivor has confirmed the time after an outage of an hour.
Their statuses and stored times can be equal. The first needs TTLs that start at cluster time, and in the second `accept-clock` ends those early. So the upgraded nodes choose the longer TTL.
The generation of the stored time rises when the survivor steps back, but not if it stays down for longer than the outage, so it proves nothing. `test/repro/upgrade_loses_clock_confirmation.py` remains.

**Records that the misled release has stored.** A record has a deadline, but not its start. One with a TTL of 10 minutes from after the outage equals one from just before it, whose time has really passed, and which the command
is meant to end. So no release can end only the right ones, but it can [refuse the step](#a-refusal-that-outlasts-the-upgrade).

**Wall clocks that are ahead at a start of all nodes.** A stop of one second with clocks 12 minutes ahead leaves the same disks and clocks as a stop of 12 minutes with right ones. The first must keep a record with a
TTL of 10 minutes, and the second must end it. Believing no outage would make every power loss delay all expiries until an operator acts. The fault model excludes this case, and `TestExpectedFailure_TTLOutlastsAStartOfAllNodesWithClocksAhead` shows it.

**Tests.** `TestAwaitsAcceptance_TakesAConfirmationOfThePreviousReleaseUnlessALongOutageMayPrecedeIt` and `TestCheckPreviousRelease_RefusesAStepThatWouldEndItsRecordsEarly`. On real processes, both scripts passed in their earlier form, the first with a lead of 10 minutes.

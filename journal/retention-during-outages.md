---
kind: bug
area: retries
status: current
---
# Retention ran down while no caller could repeat

An independent check by a model found three forms of this.

| Form | Result |
|---|---|
| Three of five nodes are paused for 25 s, with a retention of 20 s | 40 of 40 debits applied twice, after 2 s of service |
| A restore is interrupted for 50 s, with a retention of 45 s | 8 of 40, those of the shards that were installed first |
| An export follows downtime and `recover` | The new cluster applied the payment again, although the source still had its result |

## Cause

Every running replica measured retention time, with or without a majority, and from its installation on. The export converted expiry times with the lag of the shard's last entry, and a shard that takes no writes had not logged its downtime.

## Fix

Only a leader measures, and only while it could answer a repeat: it has a live majority and cluster time, takes writes, and its commits are not stalled. A gap between two ticks counts for 1.25 s at most.
In a restored cluster a leader starts with its first write, or with the controller's first change of the topology. An export adds the time since the shard's last entry to each expiry.

Letting followers measure too was rejected. A follower of an idle shard hears from its leader every 5 s, and does not know of its stalls or throttling.

Full disks do not stop the clock, because expiry is what frees them. Such a shard answers repeats instead, and refuses only the writes that have no result.

## Cost

A leader change loses the time since the shard's last entry. That is nothing on a busy shard. On an idle one, the records stay that much longer, and so does the space of expired TTLs, whose histogram uses retention time.

A leader learns of an outage within 2 s, and of stalled disks only when something is written. It cannot know that its callers are cut off from the whole cluster. That time counts.

`TestRetentionTime_AdvancesOnlyWhileTheLeaderCanAnswer`, `TestRetention_DoesNotCountAnOutageOfTheMajority`, `TestStreamRecords_KeepsTheRetentionOfAShardThatTakesNoWrites` and `TestFullDisk_AnswersRepeats` show it.

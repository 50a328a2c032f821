---
kind: bug
area: backup
status: current
---
# An archive records its end, and a manifest has one successor

## Deleted last segments went unnoticed

A log of immutable objects without its last ones equals an earlier state of itself. An interrupted copy of a bucket thus passed `backup --check`, and restored an older point without an error.

| Option | Result |
|---|---|
| A further immutable object per segment | Whatever loses the newest segments loses those too. Not built |
| Ask the cluster | A restore has none. Not built |
| One object `END`, which is replaced after each segment | Chosen. One more request a second, and one more version in a versioned bucket |

`END` is a lower bound, so two writers and a pause cause no false report. A reader reads it before it lists the segments. A missing `END` is damage too, and each error names the `--until` that still restores.
A writer logs the loss and continues after the remaining segments, because a refusal would end all restore points. A copy whose `END` is as old as its segments is a valid earlier archive: only the printed time shows that.

## The race of a prune

A writer that had missed its predecessor's delayed manifest could name snapshots that a prune had deleted. [Two guards](check-of-feed-and-archive.md#the-second-guard-of-a-prune) left the time between a check and a write.
The cause was that a manifest was named after its own segment, so one manifest could have two successors. It is now named after its predecessor's, and the exclusive creation decides, as for segments. Both guards are deleted.

One schedule remains, which touches no retained restore point. If a writer is paused directly before it creates a manifest, for so long that another writer's manifest of that name has been pruned, it adds an oldest manifest
without snapshots. `backup --check` reports it, and the next prune deletes it. That was reasoned, and not run.

## Two finds on real processes

| Find | Cause | Change |
|---|---|---|
| The cursor of a first `feed --until-cut` had expired 20 s later | The feed ended at its first batch, which cancelled the first `RetainLog` | That call outlasts the reader. In the simulation a feed always won this race, so the test closes a reader directly |
| `feed --until-cut --archive` printed none of 162,000 changes, and succeeded | It ended at the first restore point. Its test had repeated the command until it had caught up | Only a cut of the cluster ends it. The test runs it once |

The same runs had a consumer in each of Python, Node and Java, which compared every delta with its copy and summed 3,000 balances at each cut, under 1,000 transfers/s while each of five nodes was paused for 12 s in turn.
All three ended equal to the store, and so did a restore of the archive from SeaweedFS into three times the shards. A consumer of these libraries leaves a paused node after 10 s. The restore point's age reached 1.7 s.

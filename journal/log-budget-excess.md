---
kind: bug
area: storage
status: current
---
# The log beyond its budgets

**Found by** an independent check by a model, which also noted that the simulation allowed four segments above each budget. That was half of the replay budget of the random schedules.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restart with a lower `--log-replay-budget`, 2,460 increments took 2,016 flushes | The active and spare segments kept their 32 MiB. An entry's age counts from its segment's start, so each new entry was beyond the budget | A file above twice the segment size is filled only to that size. The same check then had 105 flushes for 9,617 increments | `TestStore_EndsOldSegmentsAtTheLoweredSegmentSize` |
| Without the margin, seed 32 of 400 had one segment above the retention budget | It crashed between a rollover and the reuse of the oldest segment. The start, which drops nothing, created the missing spare | A full log gets that spare once it can drop a segment | `TestOpen_AddsNoSpareBeyondTheRetentionBudget` |
| Eight seeds exceeded even the margin | See [unreadable-state-replay.md](unreadable-state-replay.md) | | |

The margin is gone. I had expected the entries that start terms to need it, as [log-bytes.md](log-bytes.md) presumed, but none of the 400 schedules exceeded the replay budget.

**Cost.** After the budget is lowered, each of the three old files makes all shards flush once.

## The flush lag test failed with one schedule in five

Without the margin, `TestFlushLag_EndsAndKeepsPromisesUnderFaults` exceeded its replay budget of 512 KiB with 6 of 30 values of `REPLAY_SEED`. Traces showed two causes.

- A leader batched up to 256 KiB of small writes into one entry, whatever the segment size, and a replica that is not throttled takes an entry of any size. An entry now ends at an eighth of a segment divided by the worker count. With the default segment that changes nothing up to 16 workers. I took this for the only cause, but 6 of 60 schedules still failed.
- The others wrote frames of under 300 bytes in blocks of 4 KiB, while leaders and memberships changed. Those entries cannot be refused, which `docs/log-format.md` states, and the reserve of that test has only 8 blocks. Moving entries during a flush lag halved the failures, but would copy a dense log for nothing.

So the presumption above was right after all, and the check was stricter than the promise. That test alone now allows two blocks for each term or membership that began since the log was within its budget. At `1e4daa5` it allowed four segments of anything.

I first excused all padding beyond the budget. An independent check by a model showed that the test then passed with no limit on the log's room. It now fails without that limit in 4 of 6 schedules.
With the limit, 1 of 120 schedules still exceeds the budget, by 9 KB just after a restart. That was not traced.

## A follower that caught up left its segments half empty

Seed 5241 exceeded the retention budget with 13 of 100 values of `REPLAY_SEED`, by up to a third. A dump of the segments showed the cause. A follower took as many entries as its log had room for, and the writer divided them into frames of half a segment.
Two of those and the footer never fit, so each segment got one, while an entry's age counts whole segments. The append took twice its room.

A frame of a divided append now ends where the segment does. Dividing smaller records too failed the crash test, whose model keeps those atomic. That left 3 of 24 schedules about 1% above the replay budget, from footers and padding, so the room now omits three blocks per segment. None of 100 schedules exceeds a budget.

**Cost.** A batch that crosses the end of a segment takes one more sync. **Test.** `TestGetRoom_CoversWhatOneLargeAppendTakesOfTheSegments`.

## Open: an entry above the segment size

With a replay budget of 2 MiB and a retention budget of 4 MiB, transactions of 4 MB took the log to 13 MB. No log can serve that case: an entry of 4,000,000 bytes, the sealed segment with the checkpoint and two spares need 4,786,432 bytes at least.
Only a refusal could keep the bound, and both kinds were rejected. Refusing the request would make the documented limit of 4 MiB depend on one node's setting, and a follower could not refuse it. Refusing such budgets would stop nodes that start today.
The default segment of 32 MiB holds any entry.

## Restarts and membership changes

Seed 250016 and the remaining failures of the flush lag test are traced in [replay-budget-elections.md](replay-budget-elections.md). That test now allows no excess.

# The log beyond its budgets

**Found by** an independent check by a model, which also noted that the simulation allowed four segments above each budget. That was half of the replay budget of the random schedules.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restart with a lower `--log-replay-budget`, 2,460 increments took 2,016 flushes | The active and spare segments kept their 32 MiB. An entry's age counts from its segment's start, so each new entry was beyond the budget | A file above twice the segment size is filled only to that size. The same check then had 105 flushes for 9,617 increments | `TestStore_EndsOldSegmentsAtTheLoweredSegmentSize` |
| Without the margin, seed 32 of 400 had one segment above the retention budget | It crashed between a rollover and the reuse of the oldest segment. The start, which drops nothing, created the missing spare | A full log gets that spare once it can drop a segment | `TestOpen_AddsNoSpareBeyondTheRetentionBudget` |
| Eight seeds exceeded even the margin | See [unreadable-state-replay.md](unreadable-state-replay.md) | | |

The margin is gone. I had expected the entries that start terms to need it, as [log-bytes.md](log-bytes.md) presumed, but none of the 400 schedules exceeded the replay budget.

**Cost.** After the budget is lowered, each of the three old files makes all shards flush once.

## Open: an entry above the segment size

With a replay budget of 2 MiB and a retention budget of 4 MiB, transactions of 4 MB took the log to 13 MB. No log can serve that case: an entry of 4,000,000 bytes, the sealed segment with the checkpoint and two spares need 4,786,432 bytes at least.
Only a refusal could keep the bound, and both kinds were rejected. Refusing the request would make the documented limit of 4 MiB depend on one node's setting, and a follower could not refuse it. Refusing such budgets would stop nodes that start today.
The default segment of 32 MiB holds any entry.

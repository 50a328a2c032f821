---
kind: bug
area: time
status: current
---
# A change of voters still shortened the TTLs of format versions 1 to 3

**Found by** an independent check by a model of 8e677c3, on real processes with shifted clocks, in 2 of 2 runs.

**How it showed.** After an upgrade from 1e4daa5, a node was drained while the clocks were 8 s apart. A TTL of 55 s from before the upgrade lasted 47 s.

**Cause.** Those formats store no `last_expiry_ms`, so `PrepareMembership` sees no running TTL and logs no delay.

**Fix.** Every format stores a histogram of expiries beside a shard's state, whose last bucket bounds all TTLs. A replica whose state lacks `last_inherited_expiry_ms` takes it from there, at a start or
after a snapshot. An earlier release drops that field, so it is taken again after a rollback. The histogram is in retention time, which never runs faster than real time, so the bound also holds after a rewind.

| Rejected option | Reason |
|---|---|
| Scan the tables | The first start would read all data |
| Always use the histogram | It includes idempotency records, so nearly every shard would always seem to have TTLs |
| Trust a state that has `last_expiry_ms` | Format version 4 stores it without the TTLs that it has inherited |
| Raise `last_expiry_ms` | Idle shards would log an entry per second for a day after an upgrade |

**Cost.** Until the idempotency records from before an upgrade have expired, their shard counts as having TTLs, and a delay can last that long. No format version changes.

**What remains.** An idle shard does not log the expiry of such a TTL. If nothing has found the record absent, a start of all nodes with earlier clocks lengthens its TTL.

**Test.** `TestTTL_OfAnEarlierFormatIsNotShortenedByAChangeOfVoters`, with the mutation `expiry_delay_omits_earlier_format`.

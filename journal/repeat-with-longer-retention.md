---
kind: bug
area: retries
status: current
---
# A repeat with a longer retention applied again

An independent check by a model wrote with a retention of 3 s, repeated the write at once without naming one, and cut the client off for 36 s. Its retry applied again, in 3 of 3 runs.

## Cause

The repeat's retry deadline came from its own retention, and was 55 minutes away. The record's grace period was 30 s. The shard could not tell the expired record from one that had never existed.

## Options

| Option | Verdict |
|---|---|
| One grace period of 55 minutes for every record | Not built. A key with a retention of 5 s would take 95 times the space, and stay in use for an hour. |
| One retry deadline of 30 s for every call | Not built. No call would outlast an outage. |
| A repeat prolongs the record | Not built. It does nothing for a repeat whose first attempt is the late one. |
| **The shard logs which short grace periods it has granted** | Chosen. |

A `GraceBound` holds a grace period, and the retention time by which all retentions with that period have ended. There is one per power of two, so at most seven, and a busy shard logs each about once per grace period.
An attempt that finds no record ends as unknown if its call started within a bound, and is older than the bound's grace period. An imported record names no grace period, so the shard infers the shortest one from its remaining time.

The call's age is measured in retention time. The leader remembers the shard's time before its last outage, because a call that waited through it would otherwise look as old as the outage is long.

## Cost

A new effect and a new field of the applied state, from format version 4. Earlier records have no bound. In a shard that also has retentions below 2 minutes, a call that does not reach the serving shard for 30 s ends as unknown, and its caller repeats it.

`TestRepeat_WithALongerRetentionIsRefusedOnceTheRecordMayHaveExpired` and `TestRepeat_IsAppliedAtMostOnceWithAnyRetentions` show it.

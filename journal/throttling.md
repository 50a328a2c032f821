---
kind: decision
area: overload
status: current
---
# A shard that cannot flush

## Problem

`go run ./bench/scenarios held-flush --shards 32 --rate 6000 --duration 30s --timeout 10s -- --workers 1 --log-segment-size 1MiB
--log-replay-budget 8MiB --log-retention-budget 16MiB` showed two faults.

**Timeouts instead of refusals.** Replicas flush at different times, so a majority of followers can reach its limit before the leader.
They dropped appends silently. The leader kept proposing, and those writes could neither commit nor be refused.

**Replay bytes above the budget.** Entries were moved aside at an age of one budget, and a replay reads the moved files as well.

## Changes

- A follower is *throttled* at its limit and *full* at 125% of it. It reports the start and the end of throttling at once, in an
  unrequested heartbeat response, and drops appends only when full. So the entries in flight commit.
- The leader proposes nothing while a commit would need a throttled follower. Writes wait for up to 1 s, which covers a normal flush.
  After that they are refused without a wait until the throttling ends.
- The report of the end makes the leader repeat dropped appends at once. Before, that took two ticks, so a throttle of 5 ms cost 100 ms.
- A log that has not synced for 500 ms, or has no space, counts as throttled.
- The moved files reduce the age at which entries are moved.

One run each, side by side, on a shared host with a load average of 60:

| | Before | After |
|---|---|---|
| Writes with an unknown outcome | 4,285 | 0 |
| Write p99 under the fault, timeouts included | 10,093 ms | 30 ms |
| Peak replay bytes, of 8,388,608 | 11,017,605 | 8,409,088 |

The remaining 20 KB were the writes between a rollover and the end of the move that it starts. Half a segment of the budget is now kept
for them. Moving half a segment earlier, without also flushing earlier, was tried first: it left a healthy shard too little time between
becoming a flush candidate and being moved.

With one held shard the moved files stay below about 42% of the budget. With many, replay bytes can pass the budget, because the age limit
stays at a third of it or more. The live entries are still bounded by the throttling of the whole worker.

The 10-minute run then showed the same fault in the log's size: 1,128 MB with a retention budget of 1,074 MB. The log kept a whole replay
budget of segments in any case, beside the moved files. That minimum now shrinks with them too.

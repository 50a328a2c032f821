---
kind: bug
area: time
status: current
---
# A step back revived expired records on idle shards

**Found by** an independent check by a model, on real processes that had started with their wall clocks an hour ahead.

**How it showed.** Twenty holds of 3 s expired, and stale reads found them absent. After `accept-clock` all of them existed again, for an hour.

**Cause.** A rewind keeps expired what had expired by the shard's last entry, and an idle shard logged no time.

**Fix.** Two rules, because a start of all nodes leaves no process that knows the previous time:

- A leader that sees cluster time fall by more than 10 s first logs the time that it would have reached, and then the rewind. It does so at its next
  tick if no request comes first. These are two ordinary entries, so no format changes.
- The applied state has the earliest and the latest pending expiry. Between them, an idle leader logs the time about once a second.
  Entries with only a time do not make a shard busy for the reclaiming of space.

| Rejected option | Reason |
|---|---|
| The node remembers its time before the step, and its leaders log that | A node that follows the step late can lead a shard that has already been set back. It would end every new TTL |
| `accept-clock` logs the time on every shard first | Misses a shard without a leader at that moment, and a start of all nodes |
| A stale read that finds an unlogged expiry goes to the leader | Stale reads must work during an election. It also misses records that nobody reads |

**What remains.** A start of all nodes with earlier clocks keeps a record whose TTL ended in the last 2 s before the stop, or while its shard had no leader, unless a
linearizable read or a write had found it absent. No durable state can tell it from a record whose TTL ends during the stop. Records that an earlier
release applied are covered by the first rule only. Stale reads [no longer report](stale-read-revival.md) an unlogged expiry.

**Cost.** An idle shard logs one entry of 7 bytes per second from its earliest pending expiry until its latest, also if no record expires in between.

**Test.** `TestStepBack_RevivesNoRecordOfAnIdleShard`, whose two cases each fail without one of the rules.

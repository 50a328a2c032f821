---
kind: bug
area: overload
status: current
---
# A bulk load drove a slower follower out of the log

## How it showed

An independent check by a model ran `onelog import` beside one node with a third of a core. That node installed 53 to 99 snapshots in 50 s, although it was never down.
The [preload of 45 machines](where-the-time-goes.md) failed twice in the same way.

## Cause

A leader waited only for a throttled majority, so the load ran at the rate of the third-fastest replica. Nothing bounded the lag of the other two. On an idle node bulk writes had no window either,
and `bench` did not mark its preload as bulk.

## Options

| Option | Outcome |
|---|---|
| Refuse bulk writes while any live follower is throttled | The check's patch: 0 snapshots, and 1.37 million records in 50 s instead of 1.80. It misses a follower that lags without being throttled, and one hung disk stops the import |
| Bound the lag in entries or bytes | Not built. An entry has up to 256 KiB, and a bound per shard adds up over 167 shards |
| **Wait in the leader while a follower is throttled, or has lacked an entry for 200 ms** | 0 snapshots and 5.5 million records, together with the [priority of late flushes](bulk-load-cost.md) |

A waiting write is resumed by the next tick, and refused after half of its timeout. An idle node runs 8 MiB of bulk writes, and the others wait in its gate instead of being refused by a worker's limit.
The preload fails only if none of its requests has finished for 2 minutes. It also completed while one follower was frozen and another killed.

## What the first version missed

1. **A new leader ignored the slow follower.** Its `Match` is 0 until it answers the first probe, which looked like the need for a snapshot. Two of three runs with six generators had one snapshot. With the test on `Next`, none of six had.
2. **A saturated leader ticks rarely,** so 4 ticks can be tens of megabytes. A congested link now counts at once.
3. **Probes were repeated in full.** While a follower is throttled, each tick sends a heartbeat, and each response repeated a probe of up to 512 KiB, which a full follower drops. Four leaders sent it about 200 MB in one second,
   and queues of 48 MiB overflowed. I first blamed the congested link alone, and frames were still dropped. Logging every append showed the throttled follower. Both now get 8 KiB, or one entry.
4. **20 s of throttling is not a hung disk.** On 45 machines at `0396aca3`, a node that had lost half of its CPU filled level 0, and flushed nothing for over 30 s while it compacted. The leaders stopped waiting, and 129 shards needed snapshots.
   A heartbeat response now carries the bytes that such compactions have written, and their growth counts as progress. Only a unit test covers that.

## Cost

- A bulk load runs at the rate of the slowest replica of the slowest copyset, and stops while a restarted follower catches up from the log. A hung disk stops it for 20 s per term of a leader.
- A follower's latency counts as lag, even if it could store the full rate. In one run of an independent check by a model, beside other writes, an import of 30,000 records/s fell to 6,500
  when one follower's syncs took 300 ms, and to 1,800 at 1 s. Without pacing it kept its rate.
- A bulk transaction across shards is not paced, because it would wait with its locks. Neither `import` nor `bench` sends one.
- A preload yields to the measured load of another generator that has finished earlier.
- [Sweeps](mass-expiry.md) do not wait for the slowest replica.

The tests are `TestBulkWrite_*` in `internal/shard`, `TestLeader_RepeatsOnlyASmallProbeToACongestedOrThrottledFollower`, `TestBulkWrites_WaitBeyondTheWindowOfAnIdleNode`
and `TestRunBatch_FailsOnlyIfNoRequestFinishesWithinTheTimeout`.

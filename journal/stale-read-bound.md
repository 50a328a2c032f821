---
kind: decision
area: time
status: current
---
# The age bound of stale reads

## Problem

An isolated node served a deleted token after 60 s. A replica that had caught up once served stale reads for as long as it ran.

## Options

Only the last was built. The others were rejected by reasoning, without measurement.

| Option | Result |
|---|---|
| Time since the leader's last message | Wrong for a deposed or minority leader, for a follower that hears its leader but lags, and for messages that were buffered during a pause. |
| Shard time against cluster time | An idle shard would need log entries, and clock errors would enter the bound. |
| A read index only when a stale read finds the state too old | Free on idle shards, but the first read after a leader's failure would be refused. |
| A read index every 5 s, with the age counted from the request | Chosen. It uses the released messages, one node's clock, and nothing on the write path. |

A refresh starts at a multiple of 5 s on the node's clock, so the requests of a worker's shards share frames. An idle worker ticks
once a second, which leaves at least 4 s of the 10 s bound for an election.

A follower that is too old refuses at once, because waiting for a read index would hold each read for 500 ms on a lagging replica.
A leader that is too old confirms the read like a linearizable one.

The check reads the clock for each stale read. The worker's cached time precedes its input, so a pause between the two would let a
new request use an old time. The wall clock is a second measure that can only raise the age, because Linux's monotonic clock stops
during a suspend. No test covers that case.

## Cost

CPU time of an idle node in ms per second, with 5 nodes and 256 shards on a shared machine. Each pair ran at the same time for 20 s.

| Without refreshes | With refreshes |
|---|---|
| 12.7 | 15.6 |
| 10.4 | 13.4 |
| 12.4 | 14.8 |

## Tests

With the bound disabled, the history check finds 7 violations in 416 stale observations of a 14 s minority partition. The random
faults last at most about 4 s each, so only the scripted scenario reliably exceeds the bound. Two of its cases pass even without the
bound: a follower with a stalled log, and a removed follower on a healed network, returned no old value. The unit test that drops a
follower's appends covers the lagging replica.

---
kind: decision
area: time
status: current
---
# Time under wrong clocks

## Problem

Shard time was the median of the voters' wall clocks, and never decreased. With three of five clocks 25 hours ahead for one
second, a repeated increment of 100 returned 200, a token of 12 hours vanished, and the shard refused sessions for the next 25
hours. `TestClockStep_OfRunningNodesExpiresNothing` fails in all three variants at `9f1453e`, and so does the case of two wrong
clocks while two other nodes are repaired.

There are three causes: a running node believed its wall clock, idempotency records depended on any wall clock at all, and a wrong
time could not be undone. The options below were compared by argument, and only the chosen ones were built.

## Cluster time

| Option | Result |
|---|---|
| Limit how fast each shard's time may advance | An idle shard cannot tell a step from idle time after a leader change, and clients still take a wrong time from a node. |
| Poll peers over gRPC at the start only | A suspended machine's monotonic time stands still, and nothing would correct it. |
| Send the wall clock and the steady clock in every frame | Needs a new header. The median of clocks that each slew toward their own wall clock is the same without it. |
| **Send a steady clock in place of the wall clock, with a flag** | The header is unchanged, and a node of format version 1 takes it for a wall clock. Replicas read one atomic value, and no longer compute a median each. |

The slew is 0.1%, and stops once the wall clock is more than 10 s away. An unlimited slew would end a 12-hour token 43 s early under
wrong clocks, and move two copysets with different wall clocks apart by 86 s a day, while a session has a margin of 10 s.

A steady clock follows a disagreeing majority only after 20 of its own ticks. After a pause of all nodes, each first reads frames
from before the pause, so all peers seem to be behind, and an immediate step would be made by all and last. The same delay lets
`accept-clock` reach the nodes one by one.

Copysets have no connections to each other, so one that restarts as a whole would believe its wall clocks. A starting node therefore
also connects to four other nodes for 20 s. A node without replicas never starts from its wall clock: a spare machine that is
started first would give its time to the whole cluster.

## Retention time

An entry carries the lag between the two clocks only when it grows, so most entries are as long as before. Retentions count from the
leader's measured time, which the logged retention time never passes. Logging the exact value was rejected, because the median
jitters by a millisecond. Every replica notes at its next tick when it last applied an entry, so a new leader loses at most a tick,
and a restarted one the time since the shard's last entry. Both only keep records longer.

The expiry histogram uses retention time, which never decreases. After a step forward, expired data records are therefore reclaimed
only when their TTL would have ended. After a step back, one rewrite may come too early, and the records that it keeps wait for the next.

## Setting time back

A stop of all nodes has to believe the wall clocks, so deadline time can still become wrong, and needs a way back. Replicas discard
expired records at different times, so simply lowering it would revive a record on some of them.

| Option | Result |
|---|---|
| Stand still, as before | An error of a year lasts a year. |
| Never start below the logged time | Absolute expiry times stay wrong for good, and one shard's wrong time spreads to all. |
| Store times on a monotonic scale, and convert at the interfaces | Every expiry moves with each step. Clocks that are behind at one start and right at the next would end all tokens early. |
| **Log a rewind: the time reached, and the highest version** | Stored deadlines keep their meaning. A record is expired if its version and deadline are both within a rewind. A rewind is dropped when time reaches it again. |

**A wrong guess.** Sessions first moved to retention time, on the argument that no client retries after its session's lifetime.
`TestSession_RefusesLateDuplicateAfterItsResultIsDropped` describes the counterexample: a duplicate can wait in a paused node's socket,
and after a rewind its expiry is valid again. Sessions therefore stay in deadline time, and a rewind covers them like records. A new
session proves that it is younger with an epoch, which the refusal supplies, and the Go client repeats the write with it unless an
earlier attempt has an unknown outcome. A client that sends no epoch is refused until the time is reached again, as it was before.

A compaction discards values by the flushed time, which is published after the ingestion. After a rewind the previous time would
expire live records of the new table, so the flush withdraws it first.

## Found on the way

A test stepped the clock as soon as `status` said healthy, and the step was believed: a new leader exists up to 150 ms before the
steady clocks start. A cluster is now healthy only once every node with replicas knows cluster time.

The first write after `init` then timed out on an idle node. It had waited for cluster time, and the tick that resumed it did not
report the replica as busy, so nothing proposed its entry. That fault was older, but time had rarely been the last thing missing.

Simulation seed 272 showed a second effect of that fault: a lease of 1 s expired 880 ms early. **A wrong guess** blamed the steady
clocks, and delayed samples of them. The lease had joined the entry that the tick left open, and its TTL counted from that entry's time.
At `91cbdf1` the seed failed 10 of 40 runs, and with only the tick's fix 0 of 60. An entry still stays open for up to 8 ms while a
busy worker defers its output, so TTLs and retentions now count from their own request. Closing the entry at each new millisecond was
rejected, because it costs entries on busy shards.

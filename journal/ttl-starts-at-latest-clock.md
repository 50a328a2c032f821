---
kind: decision
area: time
status: current
supersedes: [drifting-clock-shortens-ttl.md]
---
# Every TTL starts at the latest clock

## Problem

A voter that falls 10 s behind is stepped forward. A TTL started at the latest clock only if a voter could drift that far during it, and
only among the leader's readings. With two late voters and the three other nodes paused, a TTL of 70 s lasted 60.1 s on real processes.

## Decision

The condition and its drift rate are gone. A TTL starts at the latest agreeing clock, and 10 s later if the leader has readings from no
majority of its peers and itself. The same scenario now gives 70.0 s. The cost is the one for which this was
[rejected before](drifting-clock-shortens-ttl.md): one clock that is 8 s ahead lengthens every lease by 8 s. A late expiry is safe, and an early one is not.

With a scattered placement, a voter steps to the median of its own peers, which the leader may not measure. Each node therefore reports its
latest clock in its status, which the others poll in turn, and a leader takes the latest of its voters' reports. A report never includes
another report, so the value cannot circulate and grow.

| Option for scattered placements | Result |
|---|---|
| Require readings from a majority of all nodes | Not built: with nine copysets no leader has one, so every TTL would last 10 s longer |
| Use the report of every voter | Failed `TestClockStep_OfRunningNodesExpiresNothing`: a node reports the extra 10 s for a moment during a restart of four, and the report lasts until the next poll |
| **Use it only from voters that have peers which the leader lacks** | In a copyset, the leader's own readings are the same and more recent |

A report is up to one second per node old. A clock that steps ahead by less than 10 s in that time, which only `accept-clock` does, is not
covered until the next poll. A starting peer counts with its wall clock, or the first TTLs after every start would last 10 s longer.

Fault seed 51741 then failed with a lease that was 10 s late: a voter with slow workers had a reading of only one of six peers for 0.3 s after a start of all nodes.
The history checker and `bench` now allow those 10 s for a record whose own expiry time shows them, and for no other. Omitting the 10 s from
reports was rejected, because a leader that has restarted would then have no bound for such a voter.

## Tests

`TestTTL_IsNotShortenedByTheStepOfLateVoters` and `TestTTL_StartsAtAClockThatOnlyAnotherVoterMeasures`. Four tests demanded a punctual expiry
beside a later clock. They now demand that the TTL lasts longer by exactly that clock's lead, or make the clocks equal first.

The later start hid ten mutations of other mechanisms, because their tests let the clocks diverge before the TTL began. The clocks now diverge during it.

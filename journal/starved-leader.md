---
kind: bug
area: overload
status: current
---
# A node that its follower traffic throttled kept its leaders, and starved them

**Found by** an independent check by a model, with a bulk load on five nodes of one core, of which one had a third of its core. That node led 30 to 35 shards,
and applied 0 to 38 requests/s beside 1,000 on each other node. One write took 38 s. The controller then took the stalled load for a small one, and concentrated the leaders.

## Cause

A leader stops proposing at 100% of the flush limits, and a follower takes entries up to 125%. The other leaders therefore refilled whatever a flush freed.
Each flush also restarted the 3 s after which a throttled leader yields, on the assumption that its own writes throttle it.

## Fix

Pings carry the time for which a node has been throttled. A node that leads some shards and follows most is slow after 1 s of that, if it is twice the median of its peers.
It stays slow until it has not been throttled for 3 s. In the same check, the longest write took 1.3 s, and 0.5 s in a second run with later changes to bulk writes.
`TestSlowFlushes_OnOneNodeOfASpreadCopysetMoveItsLeaders` fails without the verdict. [The controller](leaders-by-capacity.md) now counts refused and waiting requests as load.

| Option | Result |
|---|---|
| Count a flush as progress only if it ends the throttling | 14 s in the check's own trial, and five leaders stayed |
| The throttled share of the time as a fifth latency of the slowness detector | 1.98 s at saturation. A healthy node that was throttled for 40% of half a second became slow too |
| Its continuous time, for any node that follows most shards | Followers of a concentrated copyset became slow although they lead nothing, and a simulation failed |
| The same with the detector's recovery delay, which doubles from 10 s (`b752aeca`) | On 45 machines, a bulk load throttled most nodes once for a second. Two healthy nodes of a copyset later led nothing for 40 s while its other leaders were saturated |

## Two further causes

- **The shards of a node that could not lead stayed with the former leader of the copyset:** 68 against 33. Only in a concentrated copyset did a leader yield to a better successor. Now it does in both.
  `TestSaturatedCopyset_DividesTheShardsOfANodeThatCannotLead` has 24 of 60 on one node without that.
- **A leader whose commits took over 200 ms could hand nothing over.** A transfer waits for the entries in flight, and was abandoned after 200 ms. On 45 machines, a node with 2 s per write kept 35 shards for 10 s.
  That cause was read from the code, and `TestTransfer_WaitsForSlowCommitsUpToALimit` shows it. The wait may now last 2 s, and so may a read of that shard that needs a log entry, as for an expiry. Other reads do not wait for a transfer.

---
kind: bug
area: consensus
status: open
---
# A leader whose link was slower than its load could not hand over

**Found by** an independent check by a model, on real processes.

**How it showed.** At 1.6 MB/s of writes, the leader's outgoing traffic was limited to 10 Mbit/s. The node became slow, but kept its shards, and no write succeeded for 8 to 23 s.

**Cause.** A transfer waits for the entries in flight, and was abandoned after 2.2 s. The leader then proposed more than had drained. Entries kept committing late, so it was not stalled.

| Option | Result |
|---|---|
| Propose nothing between two attempts | On paper: the queues of that load need over 10 s to drain |
| Resign with a message | It waits behind the entries |
| **Close the connections to the shard's members** | Chosen. The script's longest gap was 0.2 s, and its rate was normal after 4 s |

**Fix.** An unfit leader whose drain times out closes those connections, if a majority of its followers could lead. The others then elect a leader as after a crash. Safety does not depend on it.

**Cost.** The writes in flight get unknown outcomes, also those of the node's other shards with these peers. A node that is unfit for another reason does the same if it cannot drain within 2 s.

**What remains.** An idle link looks healthy, so the leaderships return after the probation, which doubles each time, and the delay repeats. In the simulation, writes with a timeout of 1 s failed for 5.0 s.
An independent check by a model measured 4.7 to 5.2 s at five times the link's rate with the probe of the other outage tests, and 6.2 to 12 s in 60 seeds at 13 times. The drain takes 2.2 s of that. Presumably most of the rest passes before the node is slow.
A shorter drain would not keep the limit of 5 s, and was not tried. `TestExpectedFailure_SlowLinkOfTheLeaderStopsWritesWithAShortTimeoutOnlyBriefly` shows it.
The node must also notice that it is slow. With three nodes and a link of 16 kB/s for 400 kB/s it does not, and `test/repro/slow_link_keeps_leader.py` had no success for 27 s. Pings and pongs wait behind the entries there.
Keeping the last round trip time while no pong arrives did not help, and was discarded. Presumably the peers stop reporting too. Pings that bypass the queue were not tried.

**Test.** `TestSlowLink_OfTheLeaderStopsWritesOnlyBriefly`, with the mutation `slow_link_keeps_leader`. The simulated network can now limit a host's rate.

---
kind: bug
area: consensus
status: current
---
# A peer that keeps reconnecting blocks the activation of all replicas

An independent check by a model gave one node a round trip of 365 ms and restarted another, which then activated no replica. Such a connection completes its handshake, and is closed as silent,
about twice per second. Each one started a query of the topology that lasted 1 s, and activation waited until none was running.

Only a peer's first connection after a start or a pause now delays activation. Later ones still cause a query, as they do for replicas that are active already.
I rejected counting one query per peer at a time, because those of two such peers could still overlap for ever.

`TestRejoin_WaitsForNoPeerThatKeepsReconnecting` fails without the fix. With real processes, six restarts beside one or two slow peers took 1.8 to 2.6 s, and once 10.4 s, which I did not explain. The link itself still flaps.

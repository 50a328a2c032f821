---
kind: bug
area: identity
status: current
---
# Stale host names

## Problem

A node took another's IP address 4 s before the names followed. Peer connections recovered, because their handshake names both nodes. Streams of requests checked only the cluster, and the controller's
connections nothing. The wrong node answered every ping, so none of them was dialed again. In the simulation, forwarded writes still failed 20 s after the name was corrected. With only the streams fixed, the controller
took the node for lost.

## Options

| Option | Verdict |
|---|---|
| Replace connections after a fixed age | It bounds the outage by a timer, and costs thousands of clients a handshake each time |
| The expected node ID in the framed preamble | Older nodes refuse a preamble of another version |
| The node's ID in the first response | Chosen for streams. The client already waits for that response before it sends a request, and older releases ignore or omit the field |
| The expected node ID in each administrative call | Callers key their connections by address, and `init` and `node add` know no ID |
| The node compares `:authority` with the topology | Chosen for administrative calls, so that `GetChecksum` or `AcceptWallClock` never runs on the wrong node. Only another node's registered address is refused, so aliases and tunnels work |

A node of another cluster, or an empty one, does not know the dialed address. So a caller also discards a connection whose status names another address. For an alias that costs one dial per status call.

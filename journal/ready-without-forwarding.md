---
kind: bug
area: monitoring
status: current
---
# A node that cannot forward stays ready

## How it showed

An independent check by a model rejected all of one node's connections to client addresses, and took another node's client address down. The first node passed `/readyz` for 50 s, and failed every HTTP request. No release had this.

## Cause

The other node's [repeated probes](unfit-nodes.md) counted as successful rounds. They prove that the node can be reached, but its own failed rounds had also been the only sign that it cannot forward.

## Fix

The two are now separate. Three rounds in a row that no peer answers are a fault, whatever arrives, unless the node leads every data shard and so forwards nothing.
That fault does not make the node unfit. If the peers' addresses are what has failed, it must still take their leaderships, which ends the fault.

## Cost and test

With several copysets a node never leads every shard, so it is unready while all the peers that it probes are unreachable. It is then unable to serve most keys.
A further check by a model dropped the packets instead of rejecting them. Each probe then waits for its timeout, so the node stayed ready for 20 s among three nodes, and 35 s among five.
The test is `TestNode_ThatCannotForwardIsUnreadyAlthoughAPeerReachesIt`.

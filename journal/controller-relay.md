---
kind: bug
area: fleet
status: current
---
# One cut link blocked a repair

An independent check by a model cut the link between the metadata leader and the leader of the data shards, and emptied a third node. That node was not rebuilt within 60 s.

## Cause

Only a shard's leader changes its membership, and the controller called each node directly. For it, the shards had no leader. A cut link to the emptied node had the same effect, and after the
replacement delay the controller would have declared a healthy node dead.

## Options

| Option | Result |
|---|---|
| Move the metadata leadership | The preferred leader takes it back, and with several cut links no node may reach all |
| Move the shard's leadership | That needs a call to the same leader, and does not help to adopt an empty node |
| **Call through another node** | Chosen. The planner is unchanged, because its actions are already safe if they are delayed or repeated |

After a failed poll, the controller polls that node both directly and through a relay, and the first answer sets the route of its other calls. A node that is down therefore counts as down as early as before.
A relay dials only client addresses of its topology. It checks its caller as the recipient would, so a copy of a node gains no route. An earlier release refuses `RelayCall`, and the controller tries the next node.

## Cost

Each poll of a node that is down makes one more call, and the relay opens one connection for each call.

## The link between the leader and the learner

A learner receives entries only from its leader, so a cut link between those two still blocked its rebuild. Each replica now reports the learners to which it has no connection, and the controller moves the leadership
to a voter that has one. A leader returns no shard to the preferred one while it has a connected learner. Trying the voters in turn was rejected on paper, because it would never end for a learner that reaches nobody.
A transfer is safe at any time. The cost is that a shard's leadership is balanced only after its rebuild. After the promotion, the new voter lags until the link or the leader changes, like any follower behind a cut link.

This suffices for five replicas and one cut link, which is all that the test covers. [With three, the rebuild is still blocked](cut-link-blocks-rebuild.md).
The relay also kept [a node that receives nothing](relayed-node-not-replaced.md) from being replaced.

## Tests

`TestRepair_ProceedsWhileOneLinkIsCut`, `TestPlanner_MovesALeadershipOnlyToAVoterThatReachesTheLearner` and `TestRelayCall_RefusesOtherAddressesAndMethods`.

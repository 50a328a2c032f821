---
kind: bug
area: fleet
status: current
---
# A node that only a relay reached was never replaced

An independent check by a model cut all links of one of six nodes, except that to one follower. The node received no entry, but was still an active voter after 80 s, with a replacement delay of 30 s and a spare node.
The release of format 4 replaced it.

## Cause

Since [the relay](controller-relay.md), any relayed answer reset the node's downtime, whether or not the node took part in a shard.

## Fix

A relayed poll always asks for the replicas. It counts as failed if the node serves, has a voter, and knows no leader of any shard. The planner then sees what it saw before the relay existed, so no rule of membership changes.
A node without voters is exempt, because an empty node needs the relay for its rebuild.

Two options were rejected on paper. If only the downtime ran on, the node would become active again at the first poll after it was marked `dead`. If one voter without a leader sufficed, the controller
would lose a data leader that is cut off from the metadata leader, which is the case that the relay exists for.

## Cost and limit

Relayed polls are larger in an idle cluster.

## Tests

`TestNode_ThatReachesOnlyOneFollowerIsReplaced` fails without the fix. `TestIsIsolated_RequiresAVoterAndNoLeader` covers the exemptions.

The first rule required that no replica had a leader. A second check showed that the last peer often leads one of many shards: 7 of them stayed a replica short. The rule is now that most replicas have no leader.
The check's script passes with it. A node that still follows the leaders of half of its shards is not replaced, and `status` lists the others as short of replicas.

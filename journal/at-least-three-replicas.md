---
kind: decision
area: membership
status: current
supersedes: [old-only-voter.md, old-only-voter-beside-outdated-nodes.md, only-voter-waits-for-added-node.md]
---
# A cluster with fewer than three replicas never changes its members

## Problem

A cluster of one node grew to three, and acknowledged writes. All nodes stopped, and the first one started with a copy of its disk from before
the growth. It answered with the old balance. That disk equals the disk of a cluster that has never grown, so no check on the node can tell them apart.
The earlier fix made an only voter ask the other nodes, in 277 lines. It could not cover this case, and it stopped a cluster of one node
while an added node was down.

## Options

| Option | Result |
|---|---|
| Keep the search for later voters, and document the rest | The wrong answer stays |
| Refuse fewer than three replicas at `init` | `dev` on one node and most small tests would need three processes, although such a cluster is safe until it grows |
| Freeze one replica only | Two voters lose their majority with either one, so they repair nothing. A second rule would buy only the growth from two |
| **Freeze one and two replicas** | Chosen. The membership of an only voter has no successor, so no old disk contradicts a later one |

`node add`, `node drain` and `set-replicas` are refused, `Retarget` plans no move, and hot copysets swap no shard. `set-replicas` refuses a count below three.
With three or more, no removal leaves fewer than two voters, because the second lost voter becomes a placeholder.

The metadata group has a voter on each node, up to five. With one or two nodes it never changes, because no node is added. With three or more it has at
least three voters, so the rebuild of an empty node may still change it. It does not move away from a dead node.

## What 9b471f3 has left

| State | Handling |
|---|---|
| A growth or a reduction with pending moves | They end. To freeze them would leave shards with a learner or a surplus voter for good, and a shard that `recover` has left with one voter would never take writes |
| Such moves below three replicas, and a node becomes dead | `Retarget` drops those that have not been published |
| A copy of a directory from before a completed growth | It still cannot be recognized, so the changelog says to delete it. A peer that saw the later state condemns it. `MayBeOldOnlyVoter` stays, with three lines: it refuses requests once the node has a topology with more replicas |

I first meant to refuse every membership change of an only voter in the leader. That would have blocked the first two states.

## Tests

The fault tests that reduced three replicas to one now reduce four to three, and damage the same record on the three that stay. Without the check before the
removal, that record is lost, as before. The simulations of a growth from one voter went with their trigger, whose refusal `TestOnlyNode_GrowsOnlyByBackupAndRestore` asserts.
`TestExternalUpgrade_FinishesAnAcceptedChangeOfTheReplicaCount` upgrades in the middle of both directions.

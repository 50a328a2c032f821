---
kind: decision
area: fleet
status: current
---
# The quorum during a repair

## Problem

The controller removed a lost voter first and added its replacement afterwards, because both are on one node and a membership has one
member per node. With two of five disks wiped, every shard had three voters until its snapshots finished. Kill the two rebuilding nodes
and a third, and two nodes acknowledged writes. Random faults never showed it: the history stays linearizable until those two disks fail
too, and the simulation never loses more than two.

## Options

The quorum of n voters is n/2+1, so four and five voters both need three. Only the second removal did harm. The first three options
were worked through on paper, and only the last was built.

| Option | Result |
|---|---|
| Two members on one node: add the learner beside the lost voter, promote, then remove | Between the two changes there are six voters on five nodes and the quorum is four. With two lost disks only four of them are alive, so a crash of the rebuilt node stops the shard, and a second loss of its disk ends it. Every lookup by node ID becomes ambiguous, and release 1.0.0 cannot use such a membership |
| The same with joint consensus | Has no such interval, but every count of a majority outside the library (commit, reads, throttling, activation) would need two sets |
| Refuse the second removal until the first replacement votes | If the first node stays down, the second is never rebuilt. Two damaged stores can each wait for the other's erasure. With an even replica count nothing can be removed |
| **Placeholders** | A removal that would lower the quorum sets the member's node ID to 0 instead. Raft's configuration keeps the replica ID, as a voter that never answers |

With placeholders, two lost voters `d` and `e` go through `ABCde`, `ABCe`, `ABC_`, `ABC_D`, `ABCD`, `ABCDE`. The quorum is three in every
step, and `A`, `B` and `C` always suffice. The order matters: promoting `E` before dropping the placeholder would raise it to four.

The leader decides, not the controller, so `verify`, the scrub and a controller of release 1.0.0 are bound by the rule too. A node still
has at most one member, and the proofs for erasing a replica or a store still read "no member on this node". The write path is unchanged: a
placeholder has a link that never connects.

A shard that is already short of voters, after `recover`, drops a voter whenever that leaves its quorum as it is. The first version kept a
placeholder there too, which would have raised the quorum of three surviving nodes to three.

## Mixed releases

A placeholder is not part of format version 2. Release 1.0.0 reads it as a member on a node that has left the cluster. Waiting for version 2
would have meant the third option, with its deadlock, during every upgrade. A leader of 1.0.0 drops any voter on request, so the controller asks it
only for removals that keep the quorum. One run with real processes under a checked load, one node of 1.0.0 and two wiped nodes: that node applied
placeholders, none of its memberships had fewer than four voters, and the cluster became healthy. A controller of 1.0.0 keeps asking
to drop a placeholder, so that shard's repair waits until the metadata leader is upgraded.

## Evidence

The simulation now checks every status: the quorum is a majority of the replica count, and a leader's applied index is on that many disks.
`TestController_KeepsAQuorumOfThreeWhileTwoWipedNodesAreRebuilt` repeats the original case on real processes, and fails without the rule.

A first version of the scripted test waited for two learners per shard and timed out. A shard copies one replica at a time, and moves on
only if that learner's node fails.

## A leader that commits its own removal

A leader refuses to remove itself, but a replica can win an election with its predecessor's entry in its log. It commits the entry and steps down.
Followers run no timer while the leader's node is connected, so they waited for the audit. The leader now sends them a pre-vote, which already
means "your leader is gone", also to release 1.0.0. A transfer was rejected, because it names one successor, which may be down.

On five real processes, the first write after that sequence took 14.5 s before, in the one run of three in which the removed replica won the
election. Afterwards it took 0.13, 0.13 and 0.24 s, in three runs in which it won.

## The quorum after `recover`

`recover` makes the running nodes the only voters. With two of five, real processes acknowledged 3,377 writes in 6 s on two disks, and 3,306 more with three voters.

| Option | Result |
|---|---|
| Placeholders up to a quorum of three | Two survivors could elect no leader, so they could neither serve reads nor add a member |
| `recover` refuses without three running nodes | The data stays unreadable until new machines exist, and three voters still commit on two disks |
| The leader refuses writes while its quorum is below a majority of the replica count | Chosen. The same run acknowledged 0 writes with two and three voters, and 2,869 with four. The cost is one test of a flag per request |

The metadata group is exempt, because the repair needs its plan. Lost nodes count as dead at once, or a cluster with spare nodes would refuse writes for
the whole replacement delay. `set-replicas` lets an operator accept fewer disks.

The first `set-replicas` published a smaller placement as soon as its nodes were voters. Nodes that are down are voters too, so clients were routed only to them:
a run on real processes fell from 600 writes per second to about 10. A placement is now published only while most of its nodes serve.

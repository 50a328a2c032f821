---
kind: bug
area: identity
status: current
---
# An old disk of an only voter served beside outdated nodes

This is what remained of [a find](old-only-voter.md) of an independent check by a model. R's directory was copied at a replica count of 1. The count rose to 3 while X was down, all nodes stopped, and R started with the copy beside X.
It answered with the old balance and acknowledged writes. The same held for a recovered shard, and for a shard with one replica that had moved to another node.

## Cause

The comparison of an only voter asks nobody, so it took the absence of evidence against its disk as evidence for it. The first fix needed some reachable node to have the later topology.

## Fix

After every start, an only voter stays inactive until each node that may have another voter has reported no later membership. If a linearizable read of the plan succeeds, those are the nodes of the shard's placement and target.
Otherwise they are all nodes of its topology. Stores that a recovery has declared lost are exempt, as is a replica that this process has created. `status` names the wait, and `trust-disks` ends it.

| Option | Result |
|---|---|
| Handshakes with a majority of the metadata nodes | Unsafe. Two majorities can meet in R alone, and the topology reaches a node only after its commit |
| Only the current topology | Unsafe. A second voter is promoted before the placement names it |
| Always all nodes | Safe, but any stopped node would block every shard that restarts |
| No wait with a marker | Unsafe. A marker on an earlier machine matches the old disk, and an only voter has no witness |
| Refuse requests, but lead | The controller could add learners to the old history |
| **The plan's nodes, or else all** | Chosen, and the only one that was built |

A disk from a cluster of one node has nobody to ask. With all other nodes running, it answered wrongly for 60 to 170 ms in three of three runs, until a peer's next dial condemned it.
Without a marker, such a store now waits for 1 s, which is three intervals between dials.

The first version called every node directly. An independent check by a model then stopped a restarted only voter by cutting its one link to the metadata leader.
Each repeated round now also calls through another node. The route does not matter, because each call begins after the start and its answer gets the same checks.

## Why it is safe

The change only delays the end of a comparison, so it admits no replica that was refused before.

It suffices because the controller adds a voter only on a node that the committed plan names for the shard, and the plan drops a node only once the remaining ones have voters. So if the shard has voters beyond R's membership,
and its plan is not R alone, a node of that plan has a later membership. Without the plan, a node with a newer topology does not count, so R adopts that topology and asks its nodes too.
An only voter of the metadata group follows the same rule, so it serves no plan until all nodes have answered.

It cannot deadlock with the controller. The plan changes without a leader of a data shard, and for the metadata group an empty or damaged node counts as an answer.

## What cannot be fixed

Take a cluster of one node, or one whose other nodes `recover` has declared lost. In one execution, R stops and reboots. In the other, its directory is copied, the cluster grows and takes writes, and R reboots with the copy while no later node reaches it.
R has the same disk and receives the same messages in both. If it serves in the first, which every cluster of one node needs, it serves in the second. `test/repro/old_only_node_serves.py` shows that.
The same holds if all the nodes that R knows have missed the growth. With a marker from an earlier machine, R does not wait for the 1 s.

Once R is active, a witness's handshake stops it, and so does a topology with more replicas unless the shard was recovered. A node that is no witness does not make it repeat the search. That was not built.
A shard whose plan is R alone again has one replica, for which a rollback is not promised to be detected.

## Cost

- After a start, a shard with one replica needs a metadata majority, where one peer was enough.
- If it restarts during a move or a rise of the count while a target is down, it waits until that node returns or is replaced.
- Release 1.0.0 records no lost stores, so an only voter that it has recovered waits after each start until the lost nodes are replaced, or for `trust-disks`.
- A cluster of one node serves 1 s later after a reboot. If its first added node fails before it votes and the first node restarts, all shards wait for that node or for `trust-disks`.

Shards with two or more voters send no new message. The calls exist in every release, so there is no new format version.

## Tests

The `TestOnlyVoter_` simulations and `TestVoterReport_NeedsEveryNodeThatMayHaveAVoter`, with the mutations in `test/mutation/only_voter.go`.

`TestClockStep_ExpiresNothingWhicheverNodeKeepsRunning` expected an only voter to serve beside any one of eleven other nodes. That is the state of this bug, if the node has missed a rise of the count and the marker is from an earlier machine.
The test keeps its faults and its assertion about the TTL, and now trusts the disk before it reads.

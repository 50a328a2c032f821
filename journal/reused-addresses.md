---
kind: bug
area: identity
status: current
---
# An old cluster adopts the empty node of another

## How it showed

An independent check by a model gave the address of one cluster's dead node to a second cluster with the same name, and then replaced that node's disk. The first
cluster adopted it within two replacements, and the node answered HTTP requests with that cluster's data.

## Cause

An empty node has no cluster ID, and the controller adopted it at any address that it listed, however long that node had been dead.

## Fix

| Rule | Covers |
|---|---|
| The [location](unmounted-volumes.md) must match | Clusters with different layouts |
| A controller that meets another cluster's node at an address records that in the descriptor. An empty directory there then needs `node replace` | Any time at which both clusters have run |
| A cluster waits 7 s before it adopts an empty directory for a dead or draining node | An old cluster that starts during the replacement. The cluster that uses the address adopts it first, and the second rule then applies |

Requiring a command for every dead node was not taken. Most replacements of a machine outlast the replacement delay, so automatic repair would have ended for them.

## A cluster that has never seen the other

A further check by a model kept the first cluster down for the whole life of the second, and replaced the disk while only the first ran. None of the three rules applied, and the node answered with the first cluster's balance.

The machine still knew better. Its marker in `/dev/shm` now keeps the cluster ID of the last store at the address, and a node without an identity reports it. If that is another cluster's,
the controller records a reused address. The node also refuses the join by itself, because the old cluster may run an earlier release.
`init`, `restore`, `node add`, `node set-address` and `node replace` are the operator's choice, so they copy the report into the descriptor. It includes that store's last boot, and so covers no later run of the other cluster.
A first version erased the acceptance once the node was ready. That changed the topology of a new cluster by itself, and failed a test whenever another test had used its ports.
The ID counts only for the boot that the marker names, because an earlier release runs stores without recording theirs.

## What cannot be fixed

After a reboot, the cluster's name is all that an empty node has. Take two runs in which a cluster cannot reach one node for a while, and then finds it empty:

1. The machine was off, and got a new disk.
2. A partition or an outage hid that the machine served another cluster of that name, and it then got a new disk and rebooted.

Every process of the cluster, and the node, observe the same in both. The first run must end in a rebuild without a command, so the second does too. Only a configured name or a command for every replaced machine tells them apart.
`test/repro/unseen_cluster_loses_empty_node.py` now includes the reboot. The Go client and the commands check the cluster ID, so only HTTP and unary gRPC callers of that address get the wrong data.

| Not built | Reason |
|---|---|
| Require a command after every start of all nodes | A partition hides the other cluster as well as an outage does, and a power loss is when disks fail |
| Keep the ID in a file outside the data directory | A new machine or container has no such file either |

## Cost and tests

A dead node's replacement starts 7 s later. A machine that another cluster has used since its last boot needs `node replace`. The tests are `TestEmptyNode_OfAnUnseenClusterIsAdoptedOnlyOnRequest`, `TestPlanner_AdoptsNoEmptyDirectoryWhereAnotherClusterHasRun` and `TestPlanner_LetsAnotherClusterAdoptTheAddressOfADeadNodeFirst`.

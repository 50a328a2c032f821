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

## What remains

A cluster may never have seen the other's node, while the other does not adopt its empty directory first. With the same name, certificate authority and location, that
directory gives the same observations as a replaced disk. Distinct cluster names exclude it.

## Cost and tests

A dead node's replacement starts 7 s later. The tests are `TestPlanner_AdoptsNoEmptyDirectoryWhereAnotherClusterHasRun` and `TestPlanner_LetsAnotherClusterAdoptTheAddressOfADeadNodeFirst`.

---
kind: decision
area: backup
status: current
---
# Resuming a restore

## Problem

A restore of terabytes takes hours. After an interruption the nodes were no longer empty, so the operator had to delete all data directories and start again.

## Options

| Option | Result |
|---|---|
| A checkpoint file, as for import | Rejected: it is lost with the operator's machine, and says nothing about nodes that changed meanwhile. |
| Accept any cluster without a metadata group | Rejected: it would mix two backups, or fill a cluster that has lost that group. |
| The manifest's digest in the topology, and the nodes' replicas as the progress | Chosen. |

## Why it overwrites nothing

The first topology fixes each shard's membership, with store IDs and replica IDs, so every run sends the same snapshot to the same target. A run sends only to members that have no replica. A delayed or concurrent run is harmless too: a node ignores a snapshot that its log has reached, and refuses a replica ID that it has erased. A store that has never had the replica has never voted in it. A wiped node is a new store, so the restore skips it and the controller rebuilds it, provided that each shard keeps a majority.

A repeat of a complete restore fails instead of reporting success. Someone who runs it to roll back a cluster must not be told that it worked.

## The version gap

The gap was a constant 2^40, so two restores of one backup assigned the same versions to different writes. It now includes the backup's age in microseconds, by the clock of the machine that runs the command. The first run stores it in the topology, because the replicas of a shard must be equal.

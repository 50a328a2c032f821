---
kind: bug
area: fleet
status: current
---
# An interrupted init

## Problem

The first topology gives each voter to a store ID, and an empty node drew a new one at each start. After an interrupted `init` and a restart of
the nodes that had not joined, a repeated `init` answered "already initialized", and shards without a majority never got a leader.
`TestInit_CompletesInterruptedRunAfterAllNodesRestart` reproduces it. The random ID has a purpose: it tells a node that never voted from a wiped one.

## Options

| Option | Result |
|---|---|
| Erase the joined nodes and start again, as `dev` does | Not built. Copysets that had a majority may already hold acknowledged writes |
| Store the ID at the first start | Not built. Every machine image and early snapshot would carry a store ID that is later used |
| Store the join request on all nodes before any joins (`PrepareJoin`) | Chosen. The ID is on the disk only from `init` until the store first runs |

A copy of the disk from that interval is an old disk. So a node that read its store ID from the disk sets no marker, and compares its logs
before it votes. A node executes the stored request even if the controller sends a later topology, because only the first one names the
voters that the others wait for. `restore` creates its cluster the same way.

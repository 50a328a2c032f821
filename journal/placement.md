---
kind: decision
area: fleet
status: current
---
# Placement: copysets by wrap-around, rebalancing by affinity

## Problem

Raft messages batch per peer, so a node's peer count sets the network cost of a write. Placement must also spread each
shard over zones, balance replicas and leaders, work for any counts, and move little data when the fleet changes.

## Initial placement

Options considered:

- **Fixed groups of R nodes.** Ideal for 45 nodes in 5 zones, but has no answer for 7 nodes with 5 replicas or for uneven zones.
- **Random permutations cut into groups**, as in Copyset Replication. Needs repair passes for zones and balance. Kept, with
  zone-sorted permutations, as `--scatter` and `--random-placement`.
- **McNaughton's wrap-around rule** (chosen). Nodes in zone order each take the next run of shards, modulo the shard count.
  Loads are exact to within rounding, the zone limit holds by construction, and there are at most as many copysets as
  nodes. Alone it gives up to 2(R-1) peers, so nodes are first dealt into as many disjoint groups as equal loads allow.

1,500 shards, 5 replicas, from `placement.Summarize`:

| Nodes per zone | Option | Copysets | Most peers | Replicas per node | Leaders per node |
|---|---|---|---|---|---|
| 9, 9, 9, 9, 9 | default | 9 | 4 | 166-167 | 33-34 |
| 9, 9, 9, 9, 9 | scatter 2 | 21 | 11 | 166-167 | 33-34 |
| 9, 9, 9, 9, 9 | scatter 4 | 42 | 18 | 166-167 | 33-34 |
| 9, 9, 9, 9, 9 | random | 1,475 | 36 | 166-167 | 33-34 |
| 15, 15, 15 | default | 9 | 4 | 166-167 | 33-34 |
| 46 | default | 14 | 5 | 162-164 | 32-33 |
| 10, 9, 9, 9, 9 | default | 18 | 8 | 150-167 | 32-33 |
| 12, 10, 9, 8, 6 | default | 30 | 9 | 125-250 | 33-34 |
| 7 | default | 7 | 6 | 1,071-1,072 | 214-215 |

Random placement has 36 peers, not 44, because a node shares no shard with its own zone. This entry does not measure
the effect on throughput.

**Zones against balance.** "As few replicas per zone as possible" has a trap: one node in a new zone would receive a
replica of every shard. The limit therefore rises when a node would exceed twice the mean load, unless that changes
whether a shard survives the loss of a zone. Zones of 10, 10, 10, 10 and 1 nodes get two replicas per zone. Zones of 10, 10
and 1 with three replicas keep the overloaded node, because nothing else survives a zone's loss.

## Rebalancing

Recomputing the initial placement would move most replicas. Instead, all surplus replicas of a shard move together, each to
the underloaded node that adds the fewest new peer pairs, and rare copysets go first.

| Change | Replicas copied | Copysets | Most peers |
|---|---|---|---|
| 45 to 60 | 1,875 (the minimum) | 12 | 4 |
| 60 to 45 | 1,875 (the minimum) | 9 | 4 |
| 45 to 50, one node at a time | 150 each (the minimum) | 18, 18, 18, 18, 10 | 36, 28, 20, 12, 4 |
| One of 45 dies | 167 | 16 | 11 |
| It returns | 166 | 10 | 8 |

A single added node has 36 peers: it must take a little from every group, or more than the minimum moves. After a dead node
returns, one shard stays irregular, because 166 replicas are already within the quota.

**Wrong guess:** that two greedy passes would balance any fleet. A property test failed on its tenth case (2 replicas, zones
of 2, 4 and 1 nodes: load 11 for a quota of 8). The overloaded node held no shard that the underloaded node's zone could
take. A final pass now shifts replicas along shortest augmenting paths, as leader balancing does. Every load was then within
1 of its quota in 3,000 random fleets with three changes each.

**Found by the planner's model:** with too few active nodes, the metadata group dropped a draining node before it had a
replacement, and fell below the replica count. It now keeps one, as data shards do.

## Copysets stayed scattered after a zone's return

An independent check by a model stopped one of five zones of 20 nodes beyond the replacement delay. After its return, about four times as many sets of three nodes were a majority of some shard.
`Rebalance` sees only the present placement, in which the replacements look like any other replica, and it makes the fewest moves from there.

Inferring the groups from the pair counts was rejected on paper: it cannot tell an outage from `--scatter`, and fails if the nodes return one at a time. The plan now records the copysets and their
shard counts when the first node becomes dead. After a return, each shard goes to the recorded copyset on which it has the most replicas, and `Rebalance` handles whatever else has changed.
That result is used only if it has fewer copysets and only active nodes, so an outdated record is harmless. Another dead node suspends it, so that a repair copies no more than before.

These are the majority triples and the copied replicas that the placement package computes for five zones and five replicas:

| Nodes, shards | The zone fails and returns | Triples at first | Afterwards, before the fix | Now | Copies for the return, before the fix | Now |
|---|---|---|---|---|---|---|
| 20, 200 | At once | 40 | 189 | 40 | 221 | 207 |
| 45, 1,500 | At once | 90 | 503 | 90 | 1,656 | 1,527 |
| 45, 1,500 | One node at a time, with all moves in between | 90 | 1,092 | 90 | 2,910 | 6,860 |

The last row is the cost: each return also rearranges the replacements of the nodes that are still dead. `TestPlanner_RestoresTheCopysetsAfterAZoneReturns` has the cases.

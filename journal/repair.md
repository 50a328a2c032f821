---
kind: decision
area: fleet
status: current
---
# Repair, moves and recovery

## Problem

The controller changes memberships from polled, stale information, may overlap with a deposed controller, and must never
erase data that a shard still counts on. It must also rebuild 167 replicas without a poll interval per step.

## Decisions

**The published placement follows the membership.** The first design wrote the desired placement into the topology at once.
But clients route by it, and growth moves all five replicas of a shard, so they would have been sent to five nodes without
the shard for the whole rebalance. Publishing the union of old and new nodes would make nodes wait for replicas before they
report ready. So the metadata record holds the topology plus pending targets, and a target is published once all its nodes
vote. The price is up to ten voters for a moment.

**Poll first, then read the plan.** A member is gone if its store ID differs from the plan's. With a stale plan, that rule
would remove a rebuilt, healthy member. Reading the plan linearizably after the polls makes it at least as new as any
membership in them, and stops a deposed controller from planning. Comparing with the polled store ID instead fails in the other
direction, when the poll predates the adoption.

**An empty node is adopted at once.** Waiting for all removals first would let one leaderless shard block the rebuild of all
others. Messages name the store, so the new store cannot be mistaken for the old. The old one may return: see former-stores.md.

**Erasing a store needs a barrier per shard.** "No leader reports this node" is not enough: the leader may be deposed, or newly
elected with the addition still unapplied. Options were a new linearizable membership call, or existing status fields. The
second is used: a majority must be in the leader's term in polls requested after the damage was seen, and that leader must then
apply the last index that it had.

**Steps chain on replies.** Each membership change returns the new membership, and planning reruns 2 ms after any reply.
Promotion is retried with a linearly growing delay, so it follows the snapshot's end closely without a notification.

**Recovery works in place.** Restoring a whole cluster because one group of five lost three nodes would discard good data of
the other groups. `recover` installs the best survivor's applied state under a new membership, with the code that restore uses. It
does not use the survivor's unapplied log tail.

## Evidence

The planner has no I/O. A model runs two overlapping planners with arbitrarily delayed polls and actions, lost replies, wipes,
damage, stops, additions and drains. It fails on an erased member, a store erased while it votes, an intact voter removed below
the replica count, or no convergence. It found one bug (see placement.md), then passed 20,000 schedules of 300 steps.

Real processes: 45 nodes, 1,500 shards, one million accounts (about 5 MB of tables per node, so these times show the controller's
overhead and not snapshot bandwidth). One run each, on a shared 32-core host with a load average of 25 to 110 and a 2 s idle poll:

| Scenario | Result |
|---|---|
| Wiped node with 167 replicas, idle cluster: process start until `status --check` passes | 2.7 s and 4.0 s |
| Corrupt identity file, likewise | 4.7 s |
| `node add` of 15 nodes at 5,000 writes/s | 20 s; 1,875 copies; 125 data replicas and 25 leaders on every node |
| `node remove` of those nodes, same load | 12 s; 1,875 copies |
| That 100 s benchmark | 0 errors, all answers verified; write p50 13 ms, p99 135 ms, maximum 914 ms |
| `verify` of 1,501 shards afterwards | 18 s, all consistent |
| `backup` of 1.08 million records (55 MiB) | 2.2 s |
| `restore` of that backup on 15 nodes | 8.6 s; `verify` consistent |

The p99 was about 30 ms in samples before and after the moves. On this host, with 60 processes and other work, the run cannot
separate the cost of the moves from contention.

The first end-to-end run found that `status` still listed a node just after `node remove` had returned, because the topology had
not been pushed yet. Fleet commands now wait for that.

Two tests passed but took 27 s and 34 s, and both delays were real:

- A membership change that had been sent to a node just before it hung held its shard for the call's 30 s timeout. A failed poll
  now cancels the calls to that node.
- After `verify` removed a divergent replica, the shard stayed one short for 29 s, until the next poll with replicas. `verify`, the
  scrub and `recover` now ask the controller for a round.

## Erasing a removed replica

A commit index is stored only with a later entry. Until a majority has stored the commit of a removal, restarted replicas return to the
old membership and may need the removed voter. `ChangeMembership` waits for that entry, but the controller could also learn of the removal
from a status, a few milliseconds earlier. Waiting for `applied_index == last_index` was rejected, because a busy leader may never show it.
The leader now reports `is_changing_membership`, and a new leader that commits its predecessor's change adds the entry too.

## Rebuild rate

A wiped node of 1.2 GB in 168 shards first received 106 MB/s, on a host with a load average of 25 to 60. With 4 learners per node and 4
transfer slots, a slot is idle during each membership change, so the controller now keeps 8 learners in progress. The rate is 231 to
236 MB/s in four runs, under a default throttle of 268 MB/s. No run with 4 learners was made on the quiet host, so the gain of this change
alone is unknown. One shard of 4.3 GB reached 213 MB/s with no change: the earlier 143 MB/s was the shared host.

## Removing a voter while another lags

In `large-shard`, the removal of one voter stopped the shard's writes for 9 s. The likely cause: the fill needs only a majority, so other
followers were far behind, and one of them became part of the new majority. The leader checked only that the remaining voters were
connected. It now requires that a majority of them has caught up.

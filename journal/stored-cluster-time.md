---
kind: decision
area: time
status: current
supersedes: [held-calls.md]
---
# Each node stores cluster time

## Problem

A start of all nodes believed the wall clocks. On five real processes, one start with clocks 8 h ahead deleted a hold of 6 h for good.
After a start with clocks 75 s earlier than before, a call that nobody had measured while it was held applied a second time.

## Decision

Each node overwrites the file `cluster-time` every 5 s. A start of all nodes takes the median of the wall clocks only if it is between the
stored time and 15 minutes after it, and otherwise the stored time. The file is created once and then needs no free space. It costs two
blocks and three syncs per save, which is 142 MB a day, on a goroutine of its own. `9b471f3` ignores it, so it needs no format version.
That release's erasure leaves it behind, so it names its store.

| Question | Chosen | Rejected |
|---|---|---|
| Whose stored time counts? | The latest that any node reports in its status, which every start asks for anyway | Each node limits its own wall clock. Nodes that stopped more than 10 s apart then have no majority, and never start |
| How do two copysets agree? | The stored time advances with the uptime, so it is the same offset whenever they decide | A constant. Two copysets that start a minute apart would differ by that minute |
| A node that missed a step back has the highest time | Each step back raises a generation, which is compared first | The median. Two nodes that were down for a day, and one current node, would set the cluster back by a day |
| A stop directly after a step | A node has no cluster time until it has tried to store the step, which takes one tick of 100 ms | Waiting for the next save. `accept-clock` would return before its step is durable |
| A save fails | A warning, because the peers store the same time | Stopping the node, as for `clock-leads`. Full disks would then stop the cluster |

[An earlier entry](held-calls.md) rejected a stored time, because one start with clocks a year ahead would keep results for a year. That
start is no longer believed, and `accept-clock` still steps back.

## After an honest outage of an hour

Cluster time is then an hour behind until `accept-clock`. Payments are unaffected, because calls are dated by cluster time and retentions
count no outage. Records from before the outage expire up to an hour late.

The first design missed a new way to lose data. A hold of 30 minutes that is placed in that state would have an expiry time half an hour in
the past, and `accept-clock` would end it at once. So while no wall clock has agreed with cluster time since the start, a TTL starts at the
leader's wall clock if that is later. It is then exact after `accept-clock`, and its `expires_at` is right for clients.

| Option | Result |
|---|---|
| **Start at the wall clock** | A TTL never ends early. Without `accept-clock`, or if the wall clocks were wrong, it lasts longer by their lead, as it did before |
| Start at cluster time | Exact until `accept-clock`, which then gives a lease two holders |
| Shift the expiry of the records that were written meanwhile | Exact in both cases, but it needs a logged version range in every lookup, compaction and backup |
| Start at the wall clock whenever it is ahead | A running cluster would no longer ignore a wrong clock |

The state needs no file: every process begins in it, and leaves it once any wall clock agrees or a running node has left it.

## What remains

These are in the fault model. Wall clocks that are up to 15 minutes ahead are believed. A restore, and the first start of all nodes on data
of an earlier release, have no stored time. A start knows only the stored times of the nodes that it reaches, which are up to 5 s old.

## Tests

The `TestStoredTime_` tests and `TestDev_AcceptsTheWallClockAfterALongStop`. The tests of a believed start now remove the file first.

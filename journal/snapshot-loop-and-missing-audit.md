---
kind: bug
area: replication
status: current
supersedes: [two-failed-fault-seeds.md]
---
# A loop of snapshots, and two seeds without an audit

## Seed 9501593: a follower took one snapshot after another

**Wrong guess:** that the log moved on during each snapshot. The log tail worked: a trace at `dc2f3523` shows that each transfer ended 10 to 13 entries behind the leader.

The follower then stayed silent for 360 to 460 ms. A snapshot replaces the replica's `Group`, and one with a marker inherited no evidence, so it repeated its comparison and was inactive
for a round trip. That swallowed the one heartbeat that follows a snapshot. The next came with the leader's check of its quorum, by when this seed's log of 512 KiB had moved on.
The check's timer stands still during a transfer, so every round had the same delay.

| Option | Why not |
|---|---|
| Repeat the heartbeat sooner | It shortens the gap, and keeps the cause |
| **A replica that has completed its activation keeps it** | Chosen. It is the same process and the same log, and without the snapshot it would have stayed active |

With that change enabled from second 25 of the same schedule, the loop ended with the running snapshot. `TestSnapshot_IsFollowedByTheLogWithoutAnotherComparison` failed with 5 of 6 seeds before it.
With default budgets the bug cost up to half a second per snapshot.

## Seeds 9501772 and 9600260: no audit

The checker audits only balances that a transfer has connected, and the test requires an audit. In both seeds the faults rightly kept a shard unavailable from the first second on: by holding the flush of its
only replica, and by a power loss on all nodes beside an empty disk. The callers stopped at the end of the faults, without a transfer.

The requirement stays. If no transfer has applied during the faults, the callers now continue after them until one does, or the seed fails. Other seeds are unchanged.
That a run of many seeds has transfers during faults is shown by the counter `transfers_during_faults`, which the fixed seeds must increment.

---
kind: decision
area: backup
status: current
---
# A cut is two collections from the leaders, and needs no cut number

## Problem

Each shard of a backup was at its own moment. A backup of one second under load restored with 126 credits that had no debit. Transactions across shards
would be torn in the same way. A cut must also keep real time: if A was acknowledged or read before B began, no cut has B without A.

## Options for the cut

| Option | Result |
|---|---|
| Hybrid timestamps | Need multi-version storage and better clocks. Not built |
| A cut number that is raised on the nodes, logged in entries and carried by transaction messages. Leaders hold whatever reveals an entry of the new number | The plan, for which format 5 has a flag. Not built, for the reasons below |
| Two collections: each leader's last index, and then its commit index with a confirmed term. Valid if no commit index exceeds the earlier last index | Chosen |

The cut number seemed to avoid a barrier across all leaders, but its hold is one: it ends only when every shard has seen the number. It also has more ways to fail:

- Followers reveal entries too, by follower and stale reads, so the hold would have to delay the commit index or exist on every replica.
- A future leader must have seen the number. So it must be durable on a majority of each shard, and a hold must survive a change of the leader.
- Whether any hold has timed out must be known afterwards, also of a leader that has crashed.

With two collections, validity is a comparison of two indexes, and the hold is only there to make it succeed under load. A timeout, a crash or a pause
can fail an attempt, but cannot make a wrong cut. The cut is an instant of all logs, so it has the prepares of each decision without a number on any message.
Without a cut, the write path has one more comparison in `mustWait`, and a confirmed round looks at an empty queue.

The price is that the hold delays proposals rather than replies, so its round trip does not overlap the commit. The effect of a cut every second on p99
was not measured. A feed that prints cuts needs their positions from the coordinator, or can use the flag of format 5, which nothing writes yet.

The first idea was to cut at the last index, and wait for its commit. A shard with full disks may not commit for long, and is still backed up today.
Any index from the commit index to the last index at that instant is valid, so the cut takes the later commit index, and waits for no entry.

## Options for the copy

| Option | Result |
|---|---|
| Cut first, and pin a view of every shard | Pins tables and memtables for hours, and the failure of one node ends the backup |
| Keep snapshot and log in the backup | Every reader must replay: restore once per replica, `recover`, and each verification |
| Replay the log into the snapshot at the end | Chosen. The format and its readers are unchanged. It costs one local rewrite per shard and 256 MiB of entries |

An export cannot write a line before the cut, because any record may still change. So it needs scratch space, which it did not before.

## Wrong guesses

- That the nodes keep their retention budget of log, about 70 s at peak. They keep only the replay budget, a twelfth of that, unless a follower lags.
  A simulation lost one shard's log four times in a row. The command now reports its indexes, and a node keeps the unread entries within the retention
  budget. A flag per shard, as for followers, would have grown every log to that budget in each backup.
- That the log need not be copied between the attempts of a cut. With backoff, those take seconds.
- That any cluster with several shards tests a cut. The shards of one copyset share a leader, on which both steps are nearly atomic, and three
  mutations went undetected. The tests now have two copysets.

## Checks

Clients increment one counter per shard in turn, and others copy a counter across shards after stale, follower and linearizable reads. Each backup must
be a prefix of each chain. The simulation checks that under the random faults, with interrupted and resumed backups, and a test on real processes kills a node
during a backup. `test/mutation/cut.go` has the mutations.

One run on three nodes with 1,500 shards and 5,000 writes/s, on a machine with other load, took 10 s for a backup of 226,000 records and 10 s for an export.
No write failed, and the slowest of the run took 204 ms. Neither command was run at the size or the rate of the fleet.

---
kind: bug
area: consensus
status: current
---
# A leader that could not commit blocked a healthy majority

**Found by** an independent check by a model, on real processes.

**How it showed.** With faults on two of five nodes, the other three refused writes for as long as the faults lasted: the leader had no link to two followers and a third one's disk hung, or one node
was down and the leader had a cut link and a hung disk. Separately, a restarted follower behind a cut link never rejoined while any third node was slow, or while a node of other shards was down.

**Cause.** A leader stayed while a majority answered heartbeats, which a voter with a hung disk does. Its transfer waited for its own commits, and it resigned only if its connections kept failing.
The transfer away from a cut link used one flag per node, which any down or unfit voter of any shard set.

## Fix

A leader is *stalled* while its entries do not commit, or while it refuses writes because no connected majority can store them. Every 500 ms it then asks whether some follower reaches a majority of voters that are
neither throttled nor catching up. If so, it sends a round of confirmation. After three confirmed rounds it transfers the shard to that follower without waiting for its commits. If that fails, it resigns at the next check.
It does not campaign for 2 s. The rule for failing connections is deleted.

Each follower reports, per shard, the members to which it has no connection and the voters that it cannot use. A leader moves for a cut link if a follower reaches a further voter and loses no member,
and returns to the preferred node only if that loses none. A voter without a leader says in its pre-votes whether it has a majority and takes entries, so a slow voter counts and an isolated one does not.

| Option | Result |
|---|---|
| Resign after a timeout without a commit | On paper: a disk that stalls for all nodes causes elections, and a shard with a hung majority loses its reads too, because no vote becomes durable |
| Resign if stalled with a disconnected voter, as the check proposed | On paper: the same loss of reads with two nodes down, and it is one more symptom |
| A timeout in ticks, with the followers' reports | On paper: in an overload whose queues exceed it, the reports are older than the entries. A round queues behind them |
| Only resign, and let the voters elect | On paper: a full disk still votes, so two badly connected nodes can elect each other in turn |
| **Rounds, the followers' reports, and a transfer** | Chosen |

The transfer still needs a target with the leader's whole log, because that message bypasses the [floor](comparison-waits.md) of a replica that has compared.

## Shared compaction debt

A throttled leader stays if its followers' compactions are behind too, because the same load would throttle them. At first that also held while its entries did not commit.
An independent check by a model showed the outage again in the simulation: with debt on all nodes, one follower down, a cut link and the leader's disk hung, no shard took writes during the 14 s of the faults.
The exception now applies only while no entry waits for a commit. `TestCompactionDebt_KeepsNoLeaderWhoseDiskHangs` fails without that.

## Terms that end before the check

The same check cut the leader from two followers, and dropped its packets of over 500 bytes to a third, which was cut from two other nodes itself. That connection carried votes, failed at the first entries and was dialed again.
The leader lost its majority and won the next election every 0.4 s, so no term lasted until a check. On real processes, writes stopped for over 5 s in 4 of 10 runs, and for 12.9 s at most. The code before the rule above did so too.

A leader that loses its majority before the first commit of its term now resigns like a stalled one. The longest outage of 10 runs was 1.6 s. If no other voter can win, that election comes 2 to 3 s later.
`TestLeader_AbstainsAfterItLosesItsMajorityBeforeItsFirstCommit` fails without it.

## Mixed releases

The reports use fields that `992f56b7` ignores, so they need no format version. A follower of that release is assumed to reach all voters, unless the shard lacks space. On real processes, with two and with four followers of
that release, both scripts of the outage had 48 of 48 keys writable 6 s after the last fault. A leader of that release keeps the bug. A replica behind a cut link still waits beside a slow node while every possible successor runs that release.

## Cost

A follower sends one more message per shard after an election, and after each change of its connections. Its tick computes the report in the pass that computed the flag. An idle shard sends no further message.
A stalled leader sends one confirmation per voter every 500 ms. Writes in flight at the transfer end as unknown, as they did after 2 s before.
Beside a follower of `992f56b7`, a leader without any healthy majority can give up its shard in vain, which then serves no reads either.

## Tests

`TestHealthyMajority_TakesWritesUnderAnyFaultsOfTheOthers` enumerates down, hung, unflushed, full and slow nodes with cut links, on a minority of three and of five replicas. It runs a sample, and all with `-sim.majority-stride 1`.
In one run of all 1,145, the longest time without a write was 3.4 s. A stalled leader causes about 2.2 s.
`TestStalledLeader_StaysIfNoOtherCouldCommit` and the `TestCutLink_` simulations cover the rest, with the mutations `stalled_leader_stays` and `stalled_leader_counts_throttled_voters`.

The case of cut links in `TestHeadline_NamesWhyALeaderRefusesWrites` relied on the bug. It now also cuts the one follower that could have led.

## Hanging flushes beside compaction debt

A reading of the code by a model suggested that the exception for shared debt also kept a leader whose tables hang while its log works. In the simulation, writes were refused for the last 22 s of a fault of 30 s, and for about 2 s without debt.
The leader took its own debt for the cause of its throttling. Debt makes a flush wait before it writes a table, so the exception now applies only while no flush of the worker has failed or is overdue. The refusals then lasted about 2 s.

Requiring that the leader's compactions advance was not built, because one table of a healthy compaction can take long. A leader on which only compactions hang therefore still stays while most followers have debt.
`TestCompactionDebt_KeepsNoLeaderWhoseFlushesHang` fails with the mutation `compaction_debt_excuses_stalled_flush`.

An independent check by a model confirmed that remainder in the simulation. With compactions of 1.5 s per table, writes stopped for 8.4 to 10.6 s in six seeds until the leader moved, and for 0.5 to 1.9 s without the hang.
No fix was tried: within 5 s, a hang looks like one slow table. `TestExpectedFailure_CompactionDebtKeepsNoLeaderWhoseCompactionsHang` shows it.

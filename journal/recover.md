---
kind: decision
area: recovery
status: current
---
# Recovery from a lost majority

## Which entries to keep

**Problem.** Write 100 keys, wait 10 s, kill five nodes, start two, and recover: 18 keys were lost. The commit index is stored only with
a later append, so each shard's last entries are unapplied after a restart, and `recover` copied the applied state.

| Option | Result |
|---|---|
| Store the commit index eagerly | Rejected: a write per commit, and a follower still learns of a commit after the client |
| Force a new membership on the survivor in place | Rejected: a second way to change a live replica, which must be atomic across log and tables |
| Apply the unapplied entries to a temporary memtable, above the replica's own, and export that view | Chosen. The source does not change, so an interrupted run can be repeated |

The source is chosen by last term and then last index, as in an election. Survivors on 1.0.0 are refused: they export only applied state.

## Fencing

**Problem.** Three "lost" nodes that restarted elected leaders among themselves, and answered linearizable reads with old values.

| Option | Result |
|---|---|
| The controller pushes the topology | Not enough: it is up to 3 s late, needs a metadata majority, and skips removed nodes |
| Survivors reject lost stores in the peer handshake | Not enough: a lost group of nodes whose shards came from a backup shares no shard, and so no connection, with a survivor |
| Change the descriptor's store ID | Not enough: the evidence disappears with `node remove` |
| The topology lists lost stores, and a starting node asks every node for a newer one | Chosen. It costs one status call per node and start, and one per new peer connection |

The queries run beside the peer handshakes, with the same timeout. When the metadata group is lost too, the topology's version rises by
65,536, so that no topology of the lost group is newer.

**Measured** once each, on five real processes with 64 shards: the scenario above, after which the lost nodes restart and are read for 6 s.

| Build | Keys lost, of 100 | Reads with an old value |
|---|---|---|
| 1.0.0 | 49 | 6 of 146 |
| This change | 0 | 0 of 147 |
| This change, with the markers deleted as by a reboot | 0 | 0 of 237 |

Lost nodes that keep running or know no survivor are the subject of [a later entry](lost-nodes.md).

## Overlapping commands

**Problem.** Two commands that start 2 s apart both plan from the state before the recovery. The later one then replaces replicas that are serving.
On five real processes under load, both exited with 0, and 1 of 2,842 increments that were acknowledged after the recovery was lost. The
original report had 593 of 5,447. Two more runs, 0 and 2.5 s apart, lost none: only the writes between a shard's copy and its installation are lost.

| Option | Result |
|---|---|
| A lock in the metadata group | Rejected: that group may be the one without a majority |
| Each step names the replica ID, last index and last term that it replaces | Necessary, but not enough. The commands can each win some nodes. If the older membership gets a majority and serves, a third run sees only the newer one, and overwrites those writes |
| Install on the first node before the others | Orders two commands with one plan, but not a command that plans while the other is half done |
| A recovery ID in the topology | Rejected: two commands write different topologies with one version, and a raised version must not outlive a refused metadata group |
| A recovery ID in each store's memory, a survey that shows it on all stores, and the positions as well | Chosen. It is the first phase of Paxos: the highest ID wins, and nothing of a lower one follows the survey |

A snapshot without a condition replaces no replica, which covers `restore` and the command of an earlier release.

The costs are a second survey, with which the command takes 6.2 s instead of 3.2 s while nodes are unreachable, and that the restart of a survivor ends the command.
In every run with gaps from 0 to 3.2 s, no acknowledged write was lost.

## Lost nodes that return during the command

**Problem.** I assumed that the positions cover lost nodes that return between the plan and the fence. They do not on a node that hosts no recovered
shard, and the test had five nodes that all host every shard. A review ran ten nodes, three of the metadata group lost and back before the fence. The command
failed, five nodes kept the raised topology beside the revived group, and a rolling restart had two intact stores erased.

| Option | Result |
|---|---|
| Fence the metadata replicas' nodes first | Kept, but not enough: all of them may be lost. It covers lost nodes that only those nodes reach |
| Each node asks the stores that it is to fence | Kept, but not enough: a store can start just after the answer, or take writes and stop again before it |
| Hold the answers to starting stores while asking | Rejected: the question takes as long as their timeout |
| A starting store names itself in its topology query, and a node that has answered one refuses the fence | Chosen. Each node orders the query and the fence, so a store that reaches all nodes is fenced before it serves, or by none |
| A durable prepared state, in which lost stores wait for every survivor | Not built: a killed command and one stopped survivor would block stores that were never fenced |
| The revived group overrides the raised topology | Rejected: it cannot tell an interrupted recovery from one that completed behind a partition |
| The controller stops when a node's topology supersedes its plan, and `recover` then replaces the group | Chosen. Nothing is erased until the operator has repeated the command |

On ten simulated nodes, with the lost nodes inside or outside the metadata group, five of seven returns before the fence left it in place, and none does now.
Ten kills, at the begin, fence, copy and installation, needed no change.

A command that dies when only some nodes have the fence is the subject of [a later entry](interrupted-recover.md).

## Whose backup

A name and a shard count do not identify a cluster, so the manifest has the cluster's ID. A restored cluster has a new ID, and its topology
already has the digest of its source's manifest, so that one backup is accepted too. Other backups of the old cluster are refused: they hold
a history that the new cluster never had. A flag confirms a backup without an ID, and never overrides a different ID.

---
kind: bug
area: space
status: current
---
# A restart let a voter's removal pass beside full disks

**Found by** an independent check by a model, on real processes, in three of three runs.

**How it showed.** Two of five disks were full, so the removals of `set-replicas 3` waited. A third node then restarted, and afterwards 7 of 32 puts got `disk_full`.

**Cause.** A leader removes voters freely if its shard already lacks space, and it counts only live voters for that. While a voter with space was down, the shard seemed to lack it.

**Fix.** The controller does not request the removal of a surplus voter if the remaining placement has no majority with space, and the voters have one only with it. A node that is down keeps its last known state until it is dead or draining.
The step counts as failed, as after the leader's refusal, so the other surplus voters and the drain of a full node get their turns as before.

**Rejected.** The first idea was a leader that counts disconnected voters as having space. A leader cannot tell a restart from a dead or damaged node, so it would block a rebuild.
Limiting that rule to the removal of connected voters misses the surplus voter that restarts itself.

**Why it is safe.** It only delays the removal of a surplus voter. Damaged and replaced voters are removed by an earlier step, which is unchanged.

**Cost.** Beside such full disks, a surplus voter that is down stays a member until its node is dead or drained.

**Limit.** A controller does not know that a disk is full if the node has been down since it took over. The controller of an earlier release has no such rule.

**Test.** `TestReplicaCount_ThatFallsBesideFullDisksKeepsWritesAfterRestarts`, with the mutation `restart_permits_removal`. The new rule hid two mutations of the leader's own check, so their tests now also ask the leader directly.

---
kind: bug
area: identity
status: current
---
# The repair of an old directory made its marker count

**Found** [on paper](outdated-marker.md#what-the-argument-does-not-cover), and then shown on real processes by an independent check by a model. Format version 4 has the bug too.

**How it showed.** R ran on a second machine while A was down, and X was rebuilt without a poll. R and two others raised a counter from 5 to 10, and stopped.
R returned to its first machine and directory, which had a flipped bit in its applied state, beside A and X. It was repaired and voted, and a read returned 5.

**Cause.** A marker needs a majority of every membership since that of the replica's log. The repair replaced the log with the source's state, so R counted only the present membership, in which its witness was gone.

**Fix.** The repair clears the shard's entry in the marker, before it changes the tables, so that a restart does not find it either. The replica then compares, as after a reboot, which is safe for any disk.
The marker stays in two cases, in which the [argument](outdated-marker.md#why-it-is-safe) still holds:

- The log has the state's index and term. It then has every membership up to that state, and each later process has started from that log, so its comparison has counted that membership or a later one.
- The state's membership version is at most one that the replica has applied. With an unreadable state, only version 1 is known to be.

A running replica applies its own log up to the source's index before it installs anything, so its repair skips no membership.

**Cost.** A replica that was not loaded and has missed entries no longer completes a bare majority, if its state was unreadable and the shard's membership has ever changed, or if it has missed a change.
`status` names the wait, and one more voter or `trust-disks` ends it. [A later fix](repaired-voter-blocks-majority.md) narrows the wait.

**Tests.** `TestRepairedReplica_GivesNoVoteWithTheMarkerOfAnEarlierMachine` with the mutation `marker_outlives_repair`, and `TestRepairedReplica_ThatSkipsNoMembershipCompletesABareMajority`.

---
kind: bug
area: consensus
status: current
---
# A voter that had missed a change completed no bare majority until the change's poll

**Found by** an independent check by a model, on real processes.

**How it showed.** R was down while X was rebuilt. D and E failed as soon as the leader L had promoted X, and R restarted. L, X and R were three of five voters, and had no leader.

**Cause.** R needs an [absence](missed-removal.md) to count the later membership, and its poll followed the commit. [No rule for R](outdated-marker.md#why-two-waits-remain) can replace that evidence.

| Option | Result |
|---|---|
| An intent entry, and a change that carries its poll | Not built. Comparisons would count a new kind of membership, which can stay pending for long |
| The leader keeps the reports in memory | They are lost if the leader is one of the two that fail |
| The leader appends the result, and commits the change at once | A heartbeat can carry the commit to a follower that lacks the result |
| One poll, before the commit | A reporter that fails before it stores the commit would have no absence at the next change |
| **A second poll, whose result commits with the change** | Chosen. The pending entry is the intent, and comparisons already count it |

**Fix.** If a change alters the number of voters, the leader holds its commit. It asks each voter of the previous membership for its sightings once that has stored the entry. With the reports of a majority it appends
the membership again, with an absence for every member, and commits both entries when a majority has stored the second. A new leader does the same for a pending change without a result. The poll after the commit continues
those absences for the members that still lack the commit, and drops the others. The rules by which a replica activates are unchanged, except that it also reads the absences in its own pending entries.

**Invariant.** If a process P of R has ended a comparison that counted version k but not k+1, an absence of R in k+1 names P's boot, or a later one of P's log.

**Why it holds.** The reporters are a majority of k. P's answers meet every majority of k in a store W other than R, whether or not that majority includes R. So R may be a reporter here, unlike in the later poll, whose
reporters are a majority of k+1. A majority has stored the change in its leader's term, so no later leader removes it from W's log. If W had answered P after its report, P would have counted k+1. So W answered first, and had seen P's boot.
For the same reason the result is valid before it commits. An only voter has no W, so its change has no such poll.

**Why the wait ends.** Whoever has applied the change knows that a majority of k has stored the result, and that meets every majority of k+1. If no running voter knows of the commit, the shard still has the voters of k, as Raft has it.

**Wrong guesses.** The first version waited without a limit for the result to be stored. A full follower refuses such an entry, so a new leader would have served no reads. The hold now ends after 1 s in either phase.
A new leader whose term begins an epoch makes no such poll, because the result would restore the membership from before that epoch.

**Cost.** A promotion or a removal of a voter has two more entries. The shard's writes wait meanwhile for two more round trips and one sync. An independent check by a model timed rebuilds on five real processes on one host, with all followers up, one down and one paused.
The longest time between two writes of a key was 38 to 81 ms in six runs, and 42 to 79 ms with `992f56b7`.

**What remains.** The poll needs format version 6, because earlier releases do not echo the field that tells the two polls apart. A hold that times out commits the change as before.

**Tests.** `TestMissedPromotion_BlocksNoMajorityAtItsCommit` replaces the script. `TestMissedPromotion_GivesNoVoteWithTheMarkerOfAnEarlierMachineAtItsCommit` is the second execution of the earlier proof.
The `TestPendingPoll_` tests have a case for each rule, with mutations in `test/mutation/absence.go`. Five tests of the later poll alone run at format version 5, and at 6 after a hold that has timed out.

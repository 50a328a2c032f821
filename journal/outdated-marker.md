---
kind: bug
area: consensus
status: current
---
# A marker that was counted in an outdated membership

An independent check by a model lost a write on real processes, without any cut link. The old directory of R had the voters R, A and B. The shard grew to five with X and D, and R ran on a second machine while A was down.
X was rebuilt, and R, B and D raised a counter from 6 to 11 and stopped. R returned to its first machine and directory, beside A and the new X. A read returned 6. Format version 4 has the bug too.

## Cause

A marker counted once R had handshakes with a majority of its own membership. R and A were two of three. The second process had compared among five, which needs no answer of A.
R asked for later memberships only when it lacked handshakes, so it never read its [absence](missed-removal.md).

| Option | Result |
|---|---|
| Refuse R only if its absence names an unknown boot | Unsafe. There is no absence after a change without a poll, or after one that the second process has stored |
| Voters withhold their votes from R | The old log does its harm as a voter, and a candidate of an earlier release would still count it |
| Any later membership requires a comparison | Safe, but a replica that has missed any change completes no bare majority |
| **R needs a majority of each membership that no absence covers** | Chosen |

## Fix

A replica with a marker starts a comparison at once, because the answers list the applied and the pending memberships. The marker ends it early, without a floor or a new term, if there is a version f such that:

1. f is R's applied version, or that of an absence that R has accepted.
2. No answer has applied a version after f+1.
3. R and the voters that have answered are a majority of f, of the newest applied membership, and of each pending one, including those in R's log.

A repair can install a later membership beneath an old log. So the marker also does not count while R's own membership has an absence of R with a boot that its log lacks.

## Why it is safe

Suppose that R's log is old. Let P be the first process of R, outside that log, that has ended a comparison, and k the newest applied version that it knew then. Until then, the old log has all that R has acknowledged.
If k has another voter, P's answers meet every majority of k that includes R in another store. That store has made P's boot durable, and its handshake reveals the old log. So it suffices that R counts a majority of k.

- If k is before f, the absence names P's boot or a later one, by the [earlier argument](missed-removal.md#why-it-is-safe), and R has not accepted it.
- If k is f, R counts it by rule 3.
- Otherwise, let R count the committed version j, with f <= j < k. A majority of j has stored j+1 before P's comparison ended. It meets R's majority of j in R's old log or in a voter that has answered since.
  That replica has j+1 as a pending entry or has applied it. By rule 2 it has applied nothing later, so R has the committed j+1, and counts it by rule 3. By induction, R counts k.
  This step needs another voter in j. An only voter ends its comparison without an answer, so a second process can commit j+1 with no witness in j.

A leader's snapshot cannot move an inactive old log beyond k unnoticed. It goes only to a follower that has responded in that term, and a leader whose term spans P's comparison has answered it or was fenced by it.

## What the argument does not cover

- Beside a running voter of release 1.0.0, which answers no comparison, a replica counts handshakes as before. At first [every marker at format version 1 did](format-1-admits-old-disk.md).
- R is the only voter of its old membership. It is then a majority by itself, and no other store is in it. The first version of this argument [overlooked that](old-only-voter.md).
- An old directory may also be damaged, and be repaired from a state after k. Only the absence refuses it then, and there is none if P has stored the last change or that change had no poll.
  Discarding the marker in every such repair would keep a damaged replica from completing a bare majority. This was found on paper, and [fixed later](repair-admits-old-disk.md).

## Why two waits remain

R waits beside a bare majority if it has missed a rebuild whose promotion has no absence: two other voters failed before the poll, or an earlier release made the change. No rule for R can end that wait safely.
Before the promotion the voters are R, L, D and E, and X is a learner. Take two executions:

1. R is down. L, D and E commit the promotion of X. D and E fail before any poll.
2. A second process of R compares with D and E, which suffices among four voters, and stops. L and X never meet it. L, D and E commit the promotion, and L and X are cut off before any poll.
   The second process, D and E are three of five, acknowledge a write, and fail.

R now starts with the same directory and marker in both. L and X have the same logs and sightings in both, given one more election in the first. If the three serve in the first execution, they lose the write in the second.

Only evidence that is collected before the change could tell them apart. The leader would log its intent, comparisons would count the intended membership as pending, and the change would carry a poll that follows the intent.
That was not built. It needs a format version, because earlier releases would ignore the intent, and it does nothing for their changes. It also adds a wait: if the learner fails after the intent, a reboot among four voters needs all of them.

A poll after the upgrade is no substitute. It has to meet the comparisons of every missed version, and the shard does not keep those memberships. After enough rebuilds, no reporter has been a voter in them.

Both scripts still show the waits. At 9bb6a08, `TestOutdatedMembership_DoesNotKeepAVoterOutOfAnElection/marker` passed with 200 values of `REPLAY_SEED`, but the interval before the poll remains, so another schedule can hit it.

## Cost

A restart with a marker needs one round of messages per shard, and one log record and a sync on each voter that answers. The replica activates at the next tick of 50 ms. The messages are those of format version 2.

The two waits have become wider. A replica that has missed two or more changes without an absence used to activate beside a majority of its earlier voters, which was this bug. It now needs a comparison,
which is one more voter than a majority of three or five. So does a replica whose bare majority is none of a pending membership. `status` names it, and `trust-disks` ends the wait.

## Tests

`TestMissedPromotions_GiveNoVoteWithTheMarkerOfAnEarlierMachine` is the simulation of the find. `TestMarker_NeedsAMajorityOfEveryMembershipThatNoAbsenceCovers` has a case for each rule, and `test/mutation/absence.go` a mutation.
The consensus simulator gave its plain library nodes, which answer no comparison, the current format version. A cluster with such nodes now has version 1, as a real one does.

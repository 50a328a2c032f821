---
kind: bug
area: consensus
status: current
---
# A comparison left a live majority without a leader

An independent check by a model found five waits after a reboot that nothing ended. This code protects against old disks, so each change has its argument here.

## A snapshot discarded the result

A snapshot builds a new replica, which got the hard state but not the evidence. The replica compared again, and with two nodes down by then it waited for good, also after `trust-disks`.

The new replica now takes over the evidence if its ID is the same. That is safe: the floor and the adopted term bound what an earlier *process* may have acknowledged or voted for, and a snapshot changes
neither. The marker's bit already survives a snapshot.

## All known voters had been replaced

A replica asked only the voters of the memberships in its own log, and learned later ones only from their answers. It now also asks a leader that writes to it. That is safe: an answer counts only for
the memberships in which its sender votes, and otherwise can only raise the term and the floor. Its memberships are merged like those of any answer.

## No candidate could reach the floor

The floor was the longest log of all answers. If that replica is a learner, or reaches too few others, nobody can be elected.

The suggestion was to take the lowest floor among the sufficient subsets of the answers. **That alone is unsafe.** B answers without entry e. Leader A, which holds this replica's lost acknowledgement,
then commits e with B, steps down, and answers. Without A's answer the floor lacks e. A subset is safe only if it would have been a valid comparison by itself, with the others silent. So:

- Its answers come after a fence, because a silent replica may lead.
- It is sufficient for every known membership.
- It, or this replica, has the newest applied membership. Otherwise that membership's voters need not hold what earlier ones committed.

A replica does this once, after it has been below its floor without a leader for 4 s. Taking the lowest floor at once would cost a term at every reboot, and give up the protection that further answers provide
against a second old disk. Repeating it would depose a leader that only this replica cannot reach. The cost is one more term in that case.

## `trust-disks` reported too early

It took one survey, in which a starting node has no replicas. It now repeats until the selected shards have leaders, and otherwise fails after `--timeout`.

It first also trusted every node that started meanwhile, although the operator had vouched only for the disks that they could see. It also trusted the disks of a shard whose majority was down,
which gave no leader and discarded the comparison with the nodes that came later. It now trusts only nodes that answered its first survey, in shards whose majority runs, and its error names a late node.

## Waits without sufficient evidence

A replica with a marker that has missed a removal counted the removed voter. Two attempts at counting the newer membership were given up as unsafe, and [a third](missed-removal.md) logs the evidence that makes it safe.
Without that evidence the replica still waits.

A floor also stays unreachable if no subset suffices without the learner, as during a rebuild with three replicas. The learner's entries may have been committed with the waiting replica's lost acknowledgement.

Both waits were silent. The replica now reports them, and `trust-disks` ends them. No replica votes in any new case without that command. The first is reported once a voter has asked the replica
for a second. The second is reported after 4 s below the lowest floor, and only while a majority is connected, so that the command drops no floor which an election could still reach.

## The simulation hid waits

After its faults, the random simulation trusted every waiting replica of a shard in which half of the voters reported no replica. That included starting nodes and any cause of the wait.
It now trusts a replica only if its machine has lost the marker, half of the other voters have lost their stores, and the wait names exactly those. The seeds 24, 34, 52, 55, 69 and 111 met that condition at the time.

The consensus simulator trusted every waiting replica of any shard whose membership had ever changed. It now trusts only a comparison that lacks answers while half of the other voters are placeholders, and a floor that is a learner's log.

## An answer outlived its membership

The stricter simulator found this at once, as with seed 256148. A replica asked each voter only until it had answered. If the shard then removed a silent voter, the replica kept counting by the old membership,
and waited beside a leader until a connection changed. It now asks again when a leader writes to it, or when a pre-vote shows that the sender's log has grown. That is safe: the new answer replaces the old one,
which is the state that the loss of the old one would have left. A waiting replica costs its leader up to one small log record per 200 ms. `TestComparison_AsksAVoterAgainAfterARemoval` has both cases.

Tests: `TestComparison_SurvivesASnapshot`, `TestComparison_AsksALeaderThatItsMembershipLacks`, `TestComparison_LowersAnUnreachableFloor*`, `TestComparison_ReportsAFloorThatNoCandidateReaches`,
`TestMarker_WithoutEvidenceIsAWaitThatTrustDiskEnds` and `TestTrustDisks_FailsWhileAShardHasNoLeaderAndOmitsALateNode`.

---
kind: bug
area: fleet
status: current
---
# With three replicas, one cut link blocked a rebuild

An independent check by a model emptied one of three nodes, and cut its link to the leader or to the follower. All shards kept two voters and a learner for as long as the link was cut.
With five replicas, two cut links had the same effect. The release of format 4 has the bug too. Its known issue had been deleted after [a fix](controller-relay.md) whose test had only five replicas.

## Cause

A replica that a snapshot had created needed evidence of a current disk before it acknowledged anything. A learner does not count itself, so even with a marker that takes both of two voters, or three of four.
`status` showed no reason, because it listed only the waits of shards without a leader.

## Fix

A new learner needs no evidence if this process has drawn the store ID, and has opened the store only once. A replica ID belongs to one store, and that store refuses every ID that it has held.
So the replica has never run, and there is no vote or acknowledgement that it could have lost. No older copy of the directory can have a marker either, so the missing witnesses protect nothing.
A copy that starts elsewhere while this process still runs is no rollback, and concerns the process's other replicas equally.

`status` now lists the wait of any other learner. A first version made it the node's problem, which would have shown a working node as not serving.

## A node that has restarted since it joined

Its learner still waited, which an independent check by a model showed on real processes. The answer of a leader that a majority confirms, and whose log has no promotion, would prove that the learner has never voted.
That was rejected on paper, because only the leader would then be a witness of the learner's boot. If the node later returned to an earlier machine and directory, the other
voters would confirm its old marker, and a bare majority could lose writes. [Judging leaders by their results](stalled-leader-blocks-majority.md) does not help, because the learner lacks the link under any leader.

The membership is now that witness. The controller names the boot from the node's last status in the request that adds the learner, and the member keeps it as `first_boot`.

- That boot began before the replica ID existed, so no earlier process has run the replica. In that boot, the learner needs no evidence.
- Every copy of the replica's state names the boot. A log that lacks it is from before the replica's first acknowledgement or from a fork, so its marker does not count, and it compares.
- A marker counts only in the boot directly after its own. If its log has the first boot, its machine has run that boot or a later one, and the earlier arguments apply.

The leader's own sighting of the store would need no field in the request, but it is outdated when the cut link is the leader's. `992f56b7` lacks the second rule, so the controller names no boot before format version 6.

**Cost.** About 15 bytes per added member. A replica whose store was accepted without that boot, as by `trust-disks`, compares at each start.
A learner still waits for the link if its node restarts between its addition and its snapshot, or before format version 6. `status` names it.

## Tests

`TestRepair_OfThreeReplicasProceedsWhileOneLinkIsCut` fails without the fix. `TestLearner_OnARestartedNodeBecomesAVoterWhileOneLinkIsCut` fails with the mutation `learner_without_first_boot`, and `marker_without_first_boot` removes the second rule.
`TestLearner_OnARestartedNodeNeedsEvidenceAndStatusSaysSo` fails with the mutation `learner_of_old_store_without_evidence`.
`TestLearner_InTheStoreOfAPreparedJoinNeedsEvidence` covers a store ID that was read from the disk, with the mutation `learner_of_prepared_store_without_evidence`.

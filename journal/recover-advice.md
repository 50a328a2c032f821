---
kind: bug
area: recovery
status: current
---
# Two errors of `recover` left the operator without a next step

**Found by** an independent check by a model.

**How it showed.** The error for two histories said to name the listed nodes in `--lost-nodes`, and that failed with `not in the cluster` for a removed one. After a reboot of the survivors, the command timed out
with `shard 0 has no reachable leader`, and did not mention `trust-disks`.

**Cause.** `recover` had learned to read the fenced stores of removed nodes, but its check of the arguments had not. A call to a leader fetched each replica's status, and dropped the reason for its wait.

**Fix.** The ID of a removed node is accepted, and has no effect. The error asks only for the nodes that `status` lists, because a lost metadata group can have assigned IDs that the survivors do not know.
Every command that finds no leader names `trust-disks` if a replica of that shard waits. It still waits for its timeout, because a voter may be starting. There is no cost.

**Tests.** `TestPlanFromSurvey_AcceptsARemovedNodeAsLost` and `TestRecover_NamesTrustDisksIfTheMetadataGroupWaits`.

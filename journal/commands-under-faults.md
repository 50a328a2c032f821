---
kind: bug
area: backup
status: current
---
# `backup`, `export` and `verify` failed although every shard served

**Found by** independent checks by a model, on real processes.

| How it showed | Cause | Fix | Test in the simulation |
|---|---|---|---|
| With one frozen file system, a backup waited 2 minutes per shard, and `verify` 30 | The check before a long call asked for a status that needs no worker | It asks for the replicas too. A node that has failed it is tried last | `TestBackupAndVerify_DoNotWaitForABlockedPreferredLeader` |
| During a move, "shard 2 has no reachable leader" | Only the placed nodes were tried, and the leader was a new voter | The members that those nodes report are tried too | `TestCallLeader_FindsALeaderOutsideThePlacement` |
| An export failed once the nodes of its start had been replaced | The client dropped its endpoints, and asked only the shard's and the metadata group's former nodes | If none of those answers, it asks the endpoints and all other nodes | `TestCallLeader_AsksTheEndpointsWhenAllKnownNodesHaveLeft` |
| Two slow exports made a backup time out | The limit of three streams was per command, and the wait for a slot counted as a stall | The node enforces the limit, and refuses a further stream after 500 ms. The command counts that refusal as progress | `TestBackup_WaitsForTheStreamsOfOtherCommands` |

I first planned an empty chunk that tells a reader that it is queued. The command of an earlier release would take that for a damaged snapshot, whereas it repeats a refusal.

`verify` also repeated its comparison until `--timeout`, for each shard, when a replica on a full disk got no entries. It now reports that replica after one attempt.

**What remains.** The wait for a send slot behind four transfers between nodes still counts toward `--timeout`. `verify` waits 3 s per shard for a hung node, as it does for a paused one.

**Cost.** Each administrative call to a leader fetches a status with replicas. A waiting command logs one request without effects per attempt.

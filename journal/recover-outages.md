---
kind: bug
area: recovery
status: current
---
# `recover` and `restore` left a cluster that did not serve

**Found by** independent checks by a model, on real processes. Most of these commands exited with 0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With one survivor that had restarted, every request got `not_joined`, and empty nodes were never adopted | Only a peer confirms a node's address, and only the controller of a confirmed node adds peers | A node that reaches itself and is the metadata group's only voter is confirmed | `TestRecover_ServesOnASoleSurvivorThatHasRestarted` |
| After the loss of a copyset, 17 of 40 keys stayed unreachable although every shard had a leader | The new voters were outside the placement, to which requests go | The fence also publishes them as the placement. It keeps its size, and so the write quorum | `TestRecover_PlacesAShardOnItsNewVoters` |
| The controller erased a shard that a third recovery had just built from a backup | Replica IDs came from the time in seconds or from a gap of 65,536, so the second recovery was 18 hours ahead | The time is in microseconds | `TestPlanFromSurvey_ChoosesHigherReplicaIDsThanAllEarlierRecoveries` |
| One survivor with a full disk made the command fail after the fence | Every running node of the placement had to install the shard | A full node is no new voter, unless all are full or the omitted ones are a majority of the old membership | `TestRecover_InstallsNothingOnAFullSurvivor` |
| A resumed `restore` left every shard without a leader | After a restart and the loss of two disks, the voters could not compare their logs | `restore` trusts those disks, because no client may have written yet, and waits for leaders | `TestRestore_ServesIfVotersCannotCompareTheirDisks` |

A damaged replica that blocked all other shards is in [the entry on sources](recover-sources.md).

I first wanted to confirm a node whose other stores are all lost. That stops holding when the controller records an empty node's store, before that node has joined, so a restart at that moment would have stuck again.

**What remains.** A survivor without room for the topology file cannot store the fence, and the command fails. A restarted node whose peers are all down still refuses requests if it is the only voter of a data shard but not of the metadata group.

**Cost.** Replica IDs after a recovery take three more bytes in each Raft message. `restore` ends one election later. A copy of a sole survivor's machine is confirmed too, until the metadata group has a second voter. Other nodes still refuse its calls.

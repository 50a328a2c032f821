---
kind: bug
area: identity
status: current
---
# Nodes that restart in turn without their volumes

## How it showed

An independent check by a model restarted five nodes in turn on empty mount points, and waited for `status --check` after each. The check passed every time.
With the volumes back, no shard had a leader, and `recover` returned 49 or 50 of 60 acknowledged increments. No disk had failed.

## Cause

The controller adopted any empty directory at a known address, and every shard then removed its intact voter. It also erased a damaged directory wherever that
was. So a missing `log/` volume, or an old copy beneath the mount point, had the same result.

## Fix

A node reports the location of its directories: the resolved path, and the mount point, file system type and bind source from `/proc/self/mountinfo`.
The descriptor keeps the location of the store. An empty or damaged directory elsewhere counts as a node that is down, until `onelog node replace`.

| Decision | Reason |
|---|---|
| No device number or file system UUID | A replaced disk has another, and must still be rebuilt without a command |
| The bind source | In a container the mount point is the same whether or not the host has mounted the volume |
| A new location is recorded only while the node is ready | An old copy is active until a peer rejects it, and would otherwise be erased and rebuilt in place |
| A store without a recorded location is not replaced, and the node itself checks `Join` | The upgrade to this release is a rolling restart too, partly under a controller that knows no locations. That controller still removes one node's replicas, but `status --check` then fails |
| A command of its own | `node add` and `node set-address` are run for other reasons, and would accept a mount point by accident |

A file that provisioning writes on the volume was not built, because every replacement and every new node would need another step.

A wrong guess was that recording the location within one poll is soon enough. A node that was moved to a volume and damaged a second later was not rebuilt.
`status --check` now fails until the location is recorded.

A second check by a model found that `recover` still took such nodes for lost without being told, and fenced their intact stores. It now requires them in `--lost-nodes`, as it does stopped ones.

## What remains

Another empty volume at the same location, or a data directory that is renamed away, gives the same observations as a replaced disk. No rule can rebuild one and refuse the other.

A script, `exchanged_volumes_in_turn.py`, gave five nodes an empty volume in turn under writes. It then deleted all five new volumes, returned to the first ones, and expected every write.
It was listed as a loss without a failed disk, but no system that rebuilds replaced disks can pass it:

1. Until the deletion, every node observes exactly what it does when five disks fail and are replaced in turn. The cluster must accept writes then.
2. The first volumes are detached during those writes, so only the new ones can hold them.
3. The deletion therefore destroys every copy of those writes, which is the failure of five disks of five.

What can be required is that no old value is served and that nothing is lost while every volume exists. Both hold, because a store is erased only after every shard has committed its removal, and a removed replica is revoked.
`TestExchangedVolumes_LoseNoWriteWhileAllAreKept` replaces the script: the first volumes refuse requests, and the new ones then serve every write without a command.

A simulation that was not kept gave each of three nodes two volumes, and exchanged random subsets twelve times under the checked workload. In 132 schedules it found no wrong answer, and no state from which no choice of volumes served again.
The choice with which the cluster had last served was not always that one, because shards had moved on meanwhile. `status` lists the voters that are on other volumes.

## A controller of an earlier release

A review by a model suspected that such a controller erases an upgraded node whose `log/` volume is not mounted. It does, as it does with its own release's nodes, but only after every shard has removed the store.
With controllers of formats 1, 2 and 3, four of five real nodes were upgraded in turn without `log/`, ignoring `status --check`, which failed from the first. Two stores were erased, or three with format 1, and the shards then refused
writes instead of removing another. With the volumes back, every acknowledged increment was read, and `node replace` made the cluster healthy. A later run with each of the three controllers erased the same number of stores, and lost no increment.

Refusing the erasure was not built. The store is outdated by then and must be rebuilt anyway, and the node cannot prevent the removal.

## Cost

A replacement at another path, mount point or file system type needs one command. So does one during the upgrade, before a controller of this release has seen the node ready.

## Tests

`TestUnmountedVolumes_InARollingRestartLoseNoWrite` uses real mounts for the data directory, `log/` and `tables/`. The planner's model now unmounts volumes. Its
check of removals had exempted every store that had ever left its node. It now exempts only a removal that was planned while another volume was at the same location.

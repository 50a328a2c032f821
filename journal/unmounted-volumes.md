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

`test/repro/exchanged_volumes_in_turn.py` shows it. Until its last step, every node observes five disks that are replaced in turn, during which the cluster must accept writes. That step then deletes
every directory that has the last ones. The shards refuse requests, and give no old value. In a run that kept those directories and put them back afterwards, all 60 increments were read without a command.
Only a command for each replaced disk would exclude the case, at the cost of the automatic rebuild.

## Cost

A replacement at another path, mount point or file system type needs one command. So does one during the upgrade, before a controller of this release has seen the node ready.

## Tests

`TestUnmountedVolumes_InARollingRestartLoseNoWrite` uses real mounts for the data directory, `log/` and `tables/`. The planner's model now unmounts volumes. Its
check of removals had exempted every store that had ever left its node. It now exempts only a removal that was planned while another volume was at the same location.

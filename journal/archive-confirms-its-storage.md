---
kind: bug
area: backup
status: current
---
# An archive reported restore points that could not be restored

An independent check by a model found seven ways, on the unchanged binary.

| Trigger | Result |
|---|---|
| The volume is unmounted for 5 s | The segments go below the mount point. The metric stays at 0.3 s, and every later point fails |
| The last segments are lost during a backup | A later restart adopts a snapshot whose segment number now has other entries |
| They include the segment of the newest manifest | `archive` does not start, and `export` advises a time that fails |
| A writer is paused beyond a prune | It writes under the freed names, and `--check` fails |
| The newest backup lacks a snapshot | `prune` deletes the only intact one |
| `archive` is down for 30 s | `--check` lists one unbroken range |
| A proxy sends a response in chunks | An intact manifest is reported as damaged |

A second check added a file system without hard links, on which a late `rename` replaced the segment of another writer.

## Cause

The writer took a successful write for proof of the whole archive, and each reader had its own partial idea of "this snapshot has its log".

## Fix

- Only `CreateRoot` creates a directory's root, and a process labels a location only at its start.
- `ConfirmSegments` reads back the label, the writer's manifest and the last two headers before a point counts. The manifest is the fence for a paused
  writer: a prune deletes it before it frees any number that this writer could use. That needs no timer, unlike the proposed reload after a long pause.
- `FindDamage` is the one check that snapshots and log exist and fit. Adoption, `--check`, `restore`, `prune` and a running audit use it.
- After the loss of a manifest's own segment, the log continues behind it with new ranges. Deleting that manifest would save a full backup, but needs the permission
  to delete, and is wrong if the segments are only hidden.
- `--check` reads every header anyway, and now ends a range where two points are over 5 s apart.
- Without hard links the store uses `RENAME_NOREPLACE`. `archive` refuses a file system that has neither. The old probe could not see that: Linux answers `EEXIST` for an existing name before it asks the file system.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| When to confirm | Beside the next segment, in one round of concurrent requests | Before it: at 700 ms per request, that halves the rate of segments |
| The fence | One byte of the own manifest | A listing of manifests: in a directory it reads 45,000 names each second at 1,500 shards and 30 days |
| A hole in the middle | An audit for a twentieth of the time | A listing at each start: 87 requests per day of log, which was the cause of slow takeovers |
| `prune` and changed bytes | Read the remaining backup whole if it is the only one | Always: 6 TB a day through one process. Never: a flipped byte would still cost the last intact backup |

## Cost

Each segment takes four more small reads. An audit lists the snapshots and the log since the newest backup. A removal in a directory is synced, so that a manifest cannot return without its objects.
The audit sees names and sizes, so only `--check` finds changed bytes. A lost object counts as present until the next audit.

## What a check of the fix found

The first audit compared only the names of segments, so a truncated one passed. Each header now has the sum of the sizes before it, and a binary search finds the last segment at which the listing disagrees.
It also took absence from a listing for a loss, and copied all shards without end where listings lag. It now reads such an object before it counts it as lost.
A restore ran the check on a node, whose long listing looked like a stall, so the command now runs it.
A damaged newest manifest stopped all points, and now costs a new backup. `prune` also reads the oldest remaining backup if the newest shares a snapshot with it. Only directories had the nested paths, so such an archive was unreadable once copied to a bucket.
`--check` listed points from before a step back of the clock, which `--until` cannot select. It omits them. Selecting them would make the present time choose an old state.

## One directory for all segments

The index of one directory on ext4 holds about 10 million names, which is four months of an archive without `--keep`, and each listing reads all of them. That follows from the code, and was not tried.
A new archive in a directory now has subdirectories of 100,000 segments. An existing one keeps its paths: a writer of the previous release would create the same number under the other path, and the log would fork.
So the label selects the paths, and has format version 6, which that writer refuses.

## Erased values

In a versioned bucket `prune` only adds delete markers. It now says so, and the manual requires the lifecycle rule that it used to forbid. Deleting the versions would defeat the
reason for versioning, which is that the archive's credentials cannot destroy data. A resumed backup keeps the snapshots of its first run, so `erasure.md` names that start as the bound.
`TestPrune_CountsTheObjectsThatOnlyHaveADeleteMarker` and `TestBackup_HasAnErasedValueOnlyIfItStartedBeforeTheErasure` assert both.

## Tests

`TestArchive_ReportsOnlyRestorablePointsAfterEachStorageFault` and its random variant put the storage's faults into the simulation, and restore what the writer reports.
Also `TestPrune_DeletesNothingIfTheOldestRemainingBackupIsDamaged`, `TestListPointRanges_`, `TestSegments_`, `TestBucket_ReadsAResponseWithoutContentLength` and `TestDirectory_`.

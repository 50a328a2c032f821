---
kind: bug
area: backup
status: current
---
# A restore or an export did not do what it was told

An independent check by a model found three cases.

- After `set-replicas 5`, 5 of 10 restores had three replicas. The archiver cached the topology, and only a failed call refreshed it. Refreshing it before each manifest would still leave the old count
  for up to a day, and would let a hung node delay a restore point. So the archiver reads the topology each second in the background, and each restore point has the count of its own time.
- A resumed restore ignored `--shards`. It now compares the shard count, like the nodes and the replica count, and refuses.
- After an import of the `version_counter` 2^63-1, every export exceeded the limit of an import, with exit status 0. A lower limit for the input only moves the problem, because an export adds 2^40 to whatever was accepted.
  Capping the exported counter would reuse versions. So there are two limits: 2^63 for any line, and 2^63 + 2^62 for the lines that an export marks as its own, which leaves room for over a thousand exports and imports.
  An export beyond that fails.

The tests are `TestArchive_HasTheReplicaCountOfEachPoint`, `TestRestore_RefusesToResumeWithOtherCounts` and `TestExport_IsImportedAfterAnImportOfTheHighestCounter`.

---
kind: decision
area: identity
status: current
---
# A node with `log/` or `tables/` on its own volume

An independent check by a model damaged such a node. It was never rebuilt, and with `tables/` as the volume it exited at every start with `device or resource busy`.

The erasure removed the two directories themselves, which fails for a mount point. Of a symbolic link it removed only the link, so the new store moved to another disk.
A start also took an empty `log/` without `identity` for damage, so no such node could be created.

The erasure now deletes their content, and a subdirectory that holds at most `lost+found` counts as empty. An earlier release takes a directory
that this one has erased for damaged, and erases it again. There is no other cost.

`TestEmptyVolume_IsRebuiltByItselfAndItsMountPointOnRequest` creates and rebuilds nodes on real mounts.

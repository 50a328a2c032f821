---
kind: bug
area: storage
status: current
---
# A refused start changed the data directory

An independent check by a model gave `tables/FORMAT` a newer version. The node refused it, but had already opened the log, which records a new boot in `log/control`.

The node now reads that version first, which costs one small read. Test: `TestServer_RefusesNewerTablesWithoutChangingTheLog`.

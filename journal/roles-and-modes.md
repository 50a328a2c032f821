---
kind: bug
area: security
status: current
---
# Gaps in roles, the audit log and file modes

An independent check by a model found these.

| Gap | Cause | Fix |
|---|---|---|
| A write-only certificate could use lists of versions | Authorization asked whether the result has the value, which that of a list has not | Every condition that names a version needs the read role |
| Any caller could use the memory that is reserved for forwarded requests | The caller's own header chose the pools | Only a node's certificate gets them |
| An administrator's `Reconcile` was not logged, and `ReadShard` had no parameters | The first counted as a query, and no stream's messages were logged | Both are logged. A stream of requests carries values, and still has no parameters |
| Files of release 1.0.0 kept their modes | A start changed only `log/` and `tables/` | A start restricts every file of the store |

The data directory itself may be the operator's, so it is restricted only once, when its `identity` file shows that an earlier release created the store. A node cannot reach earlier backups.

A write-only program that sends version lists now gets 403. A start lists the store's files once more.
Tests: `TestSecurity`, `TestSelectAccounts_GivesTheForwardedPoolsOnlyToNodes` and `TestCommands_CreateFilesForTheOwnerOnly`.

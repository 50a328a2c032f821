---
kind: bug
area: recovery
status: current
---
# `trust-disks` began no history on disks of format version 5

**Found by** an independent check by a model, on real processes.

**How it showed.** Two of three nodes started from copies of before the upgrade. After `trust-disks`, a captured hold was refunded, and version 2 named two values. The command only warned.

**Cause.** A [new history](new-history-reuses-versions.md) begins with an epoch, which `992f56b7` would apply as an ordinary term. The format version rises only while all nodes run, and this command is for nodes that do not.

**Fix.** A node trusts no data shard below version 6, which also stops the previous command. The new one refuses while a running node has the previous release, trusts the metadata group, lets its
leader set version 6 without the missing nodes, and then trusts the data shards. The peer protocol already excludes the previous release from version 6 on. Two returning nodes can have
connected at version 5, so a node that misses the reservation repeats its handshakes.

| Option, judged without building it | Why not |
|---|---|
| Always refuse, and advise a restore of the survivors | A power loss during an upgrade, with one dead node and no old disk, would cost a copy of all data |
| The first leader logs a suspension and a counter in the entries of version 5 | A crash before that entry, or a leader of the previous release, omits it. The history number has no such entry |
| Use an epoch at version 5 | A returning node of the previous release would apply it without the history, and could lead |

**Cost.** The operator must finish the upgrade on the running nodes first, and no node can return to `992f56b7`. All peers reconnect once. If the metadata group has no majority, or
its trusted plan is older than the nodes' topology of version 5, the command fails and `recover` or a backup of the survivors remains.

**Tests.** `TestExternalTrustDisks_BeginsAHistoryOnDisksOfThePreviousRelease` and `TestRepeatHandshakes_ReplacesEachConnectionOnce`. The first has the hold of the script that showed the refund, and fails on it without the fix.
A [later check](format-version-falls-after-trust.md) found that the version could fall again.

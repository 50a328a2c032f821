---
kind: decision
area: identity
status: current
---
# A volume that is mounted while the node runs

## Problem

A node that started on an empty mount point locked that directory, but made every later change by path. If the volume was
mounted before the controller adopted the node, the join replaced `identity`, `topology`, `log/control` and segments of the
intact store. With all five nodes of a copyset and `mount --bind` 0.3 s after their start, 19 of 40 keys became unreadable
(3 of 3 runs). A flush or an erase had the same risk.

## Options

| Option | Result |
|---|---|
| Compare the lock's inode before the join, and create `identity` exclusively | Rejected: it covers one write, and a mount can follow the check. |
| Change the working directory | Rejected: it breaks relative TLS paths, which are read again, and cannot cover `log/` and `tables/` as volumes of their own. |
| `os.Root` | Rejected: it refuses a symbolic link that leaves the root, and Pebble cannot wrap an `os.File`, so its file type would have to be copied. |
| Resolve paths through `/proc/self/fd/N` | Chosen: `disk.PinnedFS` holds descriptors of the directory, `log/` and `tables/`, and restores the configured path in errors. |

The log writes to its descriptor as before. Without procfs, as on macOS, each operation on a path first compares the inodes,
which leaves the interval between those two system calls open. The server checks the paths every 250 ms, and stops
gracefully with exit code 1. Safety does not depend on that interval.

With the change, the same run changed no file of the real stores, and all 40 keys were readable after the restart. So were
they with three of ten nodes and with two of five.

A first version pinned every directory that `MkdirAll` created. The engine removes `tables/staging` by itself, which then
looked like a replacement and ended the process. Only the three named directories are pinned now.

## Why `recover` saw a majority

The overwritten directories had a new store ID, but the old tables, whose memberships named the old stores. Replicas send
the comparison that follows a start only to the store that the membership names, so none of them ever voted. `recover`
matched voters by node ID and replica ID only, and counted five of five. It now also requires the store ID, unless the replica has caught up.
On a cluster in that state, `recover --accept-data-loss` then made all 40 keys readable, and lost none of 12,331 increments.

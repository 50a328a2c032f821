---
kind: bug
area: commands
status: current
---
# The server did not start in common environments

**Found by** an independent check by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A pod beside a Service named `onelog` exited at once | Kubernetes sets `ONELOG_SERVICE_HOST` and similar variables, and every unknown `ONELOG_` variable was an error | Exactly those forms are ignored. `ONELOG_PORT=7401` is still an error, because it is a user's mistake |
| `init` failed with "invalid argument" on ramfs | The log required `O_DIRECT` | The file is opened again without it. Every write is synced in either case |
| With that fixed, every put on ramfs got `disk_full` | The file system reports a size of 0 | Such a file system counts as unlimited |
| The start failed below a mount such as squashfs | Every ancestor of the data directory was synced | The syncs end at an ancestor that reports `EINVAL` or `EROFS` |
| `data-dir: ~/onelog` created a directory named `~` | Only a shell expands it | The path is refused |

Expanding `~` was rejected: a node that already has its data in `./~` would start empty.

**Cost.** Such a node needs `./~/...` as its path from now on. Without `O_DIRECT`, a goroutine writes the frames instead of the event loop.

**Tests.** `TestApply_IgnoresOnlyTheVariablesOfKubernetesServices`, `TestOpenDirect_OpensAFileThatRefusesDirectIO` and the two `TestMakeDirectory_` tests.

---
kind: decision
area: commands
status: current
---
# Outcomes and files of commands

## Output that fails after a change

With standard output on `/dev/full`, `incr` applied its write and exited with 1, which means "not applied". With a closed pipe, SIGPIPE killed it after the write.

| Option | Result |
|---|---|
| Status 3, unknown | Rejected: it is false, and tells a caller without an idempotency key nothing. |
| A new status | Rejected: `command \|\| retry` would still apply the write twice. |
| The outcome's status, and a message on standard error | Chosen. The caller loses the printed result, which it can read again. |

Commands that only read still fail, because their output is their result.

## Two commands with one destination

Backup and export checked the destination first and wrote it later. Of 10 pairs of concurrent backups, 3 ended with status 0 and a damaged backup, and in 2 both commands failed. Two exports both succeeded, and one replaced the other.

A file created with `O_EXCL` would block the destination after a kill. A hard link that publishes the export cannot replace the empty file of `mktemp` atomically. Both now hold `flock` on a temporary file, as do `cert` and an import's checkpoint. Pebble's lock was not usable, because a lock file that is removed needs a check that the locked file still has the name.

## File modes

Pebble's file system creates files with mode 666 and has no option for it. A wrapper would have to replace its file type, or change the mode after another user could have opened the file. The process sets its umask to 077 instead, which also covers files that are added later. For existing data, a node restricts `log/` and `tables/`. It leaves the data directory itself alone, because that may be a mount point or a directory that others share.

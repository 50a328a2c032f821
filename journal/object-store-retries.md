---
kind: bug
area: backup
status: current
---
# Requests to object storage hung or gave up

An independent check by a model found that 3 s of `503 SlowDown` ended `--check`, `export --source` and `prune`, that a node without a route to the storage failed a restore after 360 s,
that uploads on a slow link were aborted while they made progress, and that a failed early refresh of a role's credentials sent unsigned requests.

## Cause

Four levels retried: the S3 library, the reader of an object, the writer of segments and some of the commands. Each had its own limit, and some paths had only the library's 1.4 s.

## Fix

`bucketStore.sendRequest` is the only loop, and follows the command's `--timeout`. Its unit is one request: a part of an upload, the rest of a listing, the rest of a response. That needed an own multipart writer,
which also stores a small snapshot in one request instead of three. `stallTransport` is the only timeout, and counts the time without a byte.

A fixed 2 s is too short: the buffers of two sockets take several MB at once, so on a slow link the end of an upload shows no progress. A fixed 30 s loses that much of an archive
for each request that hangs. The timeout is twice the longest recent wait, between those bounds. With it the script at 2 MB/s had no aborted upload, against 9 and 10.

Turning off the library's retries also lost its correction of a guessed region, which a check of the fix found. The loop now repeats a first refusal that names a region.

A node gives its first request a short policy, and so refuses after 6 s. The restore of the script then takes 8 s. The command sends a node that has refused no further request in that round.

A process keeps its role's credentials until they expire, and refreshes them in the background. Without any it fails, so a public bucket now needs credentials too.

## Two more causes of backups that hung or failed

Three slow feed consumers took all three snapshot slots of a leader, and the backup waited without a word. Leaving the feeds two of the slots would have made a third consumer wait for hours, so they now have three of their own,
outside the slots of repairs. That costs the buffers of three more streams. A node recognizes a feed by its caller being a node, which needs no new field and holds during an upgrade. A command that waits for a slot now says so.

One node's expired certificate is a permanent error, and the cut watcher, the log reader and the choice of a snapshot's writer each ended at the first such error. Each now ends only if all its alternatives give one.

## Tests

`s3_test.go` in `objectstore`, `TestBackup_DoesNotWaitForTheSnapshotsOfSlowFeeds` and `TestBackup_SucceedsWhileAnyOneNodeIsRefused`.

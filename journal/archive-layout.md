---
kind: decision
area: backup
status: current
---
# A backup is snapshots plus log segments, which readers replay

## Problem

A backup went through one process into a local directory, uncompressed, and that process replayed each shard's log into its snapshot. Four needs did not fit:
encryption to a public key, a restore to any second, object storage, and nodes that write and read their own parts. A writer with only a public key
cannot read what it has written, and a bucket has neither append nor rename.

## Layout

| Option | Result |
|---|---|
| Replay at the end of a backup, as before | Needs the private key, and reads and writes all data twice. Removed |
| One log object per shard and second | 1,500 requests a second. Not built |
| One object per second with a block per shard, read by ranges | A restore of a day makes 650 million requests on the fleet, and each block needs its own age header. Not built |
| One object per node and second | Needs a further object to commit each cut, and nodes that know which replica archives. The peak is only 39 MB/s. Not built |
| One object per second, which every restoring node reads whole | Chosen. One request, one compression and one age header a second |

The price is that each node reads and decompresses the whole log, so the replay does not grow with the fleet: only applying it does. If that becomes the
limit, split a segment by copyset. [That has been done since](check-of-feed-and-archive.md#a-replay-that-grows-with-the-fleet).

A backup is an archive that stops at its first manifest, so both have one writer and one reader.

## Two writers

A lease needs a clock, and a paused holder can still write. Unique names would let both write, but a reader would have to read all headers to find a chain.
Segments are numbered and created with `If-None-Match`, or a hard link, so the loser learns of the other at its next write. It stands by instead of exiting:
the newcomer can win, and an operator who then stops it would have no archiver.

## Replay

Rewriting the snapshot once per 256 MiB of entries is quadratic for a day of log. Flushing entries onto an installed replica, as a rebuild does, leaves a replica
at an earlier index after a crash, which a resumed restore cannot tell from a finished one. The replay writes sorted runs to one scratch file and merges them
into the snapshot's stream, so a replica is still installed in one step. The same code serves nodes, the command, `recover` and `export`.

## Multiplying shards

Resolving intents before the split needs the decisions of all shards, and a node replays only its own. So each child keeps its part of an intent, and
a decision names all children. The first version gave each child's first slot. But a participant identifies its intent by the slot of its first key, so a
child would have presumed an abort and lost a credit. A part now has a range of slots.

## Libraries

`minio-go` is the S3 client. The AWS SDK was the first choice, because it reads every `AWS_*` variable by itself, but one of its modules was not available
to the build. So `AWS_ENDPOINT_URL` and `AWS_CA_BUNDLE` are read here, and `~/.aws/config` is not. `minio-go` takes `io.ErrUnexpectedEOF` from its input for the
end of the object, and ends a listing without an error when its context ends. Both would have looked like success.

## Wrong guesses

- That history numbers grow. A restore draws a random one, so the reader of the log orders histories by the manifests.
- That a history number and an index identify an entry. `trust-disks` reuses indexes. One seed of 40 let the reader of the archive continue in the new log
  without an error. Ranges now have their first term, and a snapshot counts only if it began after its range did.
- That the first segment of a snapshot can be read when its stream begins. The node may have captured it before.
- That a hung node is no worse than a killed one. Under SIGSTOP, restore points stopped for 10 to 13 s: readers waited 8 s for the publisher of cuts, and each
  survey 3 s for the node. With heartbeats and short first surveys, the age reached at most 3.0 s in 72 simulated hangs.
- That nodes may restore at their own pace without further change. With 3,000 shards, the leaders on two nodes offered snapshots to the third, which read and
  refused each in the slots that its restore needed. It had 412 replicas after 8 minutes. A node now refuses such an offer before it takes a slot. Offering none
  while `MayBeRestoring` holds was wrong, because that can outlast the restore.
- That SeaweedFS answers concurrent conditional writes at once. Eight writers of one name took over 20 s, because its lock polls.

## Figures

[Performance](../docs/reference/performance.md#backup-and-restore) has the rates. The fleet's size, a real S3 and the effect on the p99 of writes were not measured.

## A prune deleted the snapshots of the next manifest

Two of 1,550 fresh seeds ended with a newest manifest whose snapshots did not exist. A writer had taken over between its predecessor's last segment and
that segment's manifest. The predecessor's prune then deleted the successor's snapshots, because they had not begun after its own. The first guess,
from the test's last message, was that the archiver had stalled.

A prune now keeps each snapshot that is as new as one of any remaining manifest, and a writer starts again if the newest manifest is not the one that it knows.
With the first rule alone, both seeds pass. The second covers a writer that keeps running until the missed manifest's predecessor is pruned.

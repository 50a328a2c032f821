---
kind: bug
area: feed
status: current
---
# Cursors that were seconds old expired

Independent checks by a model got `cursor_expired` for cursors of 6 to 40 s: a stalled consumer lost what waited in its socket, two consumers of one cursor shared a retention,
consumer 0 of 2 replaced that of the former single one, 256 short feeds evicted it, and a `node add` moved all replicas. The first four came from retaining one position per reader.

A node now keeps the minimum per shard of each 10 s, for five minutes: at most 32 maps for all feeds and archives, and as many for backups and exports. It ignores a position that it has already truncated,
so an expired consumer retains nothing. Nothing can be released early. So while a feed or an archive runs, and for five minutes after a backup or an export, the log has the last
five minutes up to its budget, where it had the replay budget before. It still yields to a full disk and to a purge.

For moves, each replica reports its first entry and its first retained one, and a move stops while only one leaving replica has the latter.

| Option | Why not |
|---|---|
| Wait with the replacement as a voter | Four voters in three zones lose their majority with one zone |
| Wait with it as a learner | A node has at most 8, so 1,500 shards would wait in turns |
| Remove the replica, and only delay its erasure | A reader would have to search all nodes, and a drain would wait just as long |

So it stops before it adds the replacement, and all shards wait together. The first version also held back the exchange once a replacement existed, and so kept six voters for minutes after a `recover`. A consumer that never advances would renew the wait without end, so the controller ends it after 10.5 minutes.
A shard that needs a repair never waits. At first one missed poll counted as that, and a second check expired a cursor with a restart of 5 s. Now only a dead, draining or replaced node does. Only feeds and archives count. When every reader did, a `node remove` waited five minutes after a finished export. When only feeds did, an archive that was stopped for 5 s during a `node add` had a gap.
`node add` returns when only such waits remain, and `drain` and `remove` wait. Replacing fewer than all replicas of a shard normally waits for nothing.

## While the last old replica is down

A further independent check by a model expired a cursor of 30 s by stopping the node of the last old replica for 8 s. A reader gave up after 5 s, a draining node that was down was replaced at once, and a new controller knew of no wait.
All three had one cause: only the silent replica knew that it retained anything.

| Option | Outcome |
|---|---|
| A reader waits for every silent replica | It stalls an archive that has really lost its log, until that node is dead |
| Every move waits for a silent replica | It delays each drain of a broken node |
| A new replica reports that it never had the entry | It needs a stored index of its first snapshot, and tells the controller nothing |
| A flag for a waiting move | While a consumer runs, the new replicas retain later entries, which hides that the silent one is the last with the earlier ones |
| **The topology names the retaining nodes** | Chosen. It is written no later than the first exchange, and only if the move keeps a minority of them |

That also covers a finished move that has kept one old replica of three, which had the same bug. The list does not follow the reports, because logs at their budget take turns in having the earliest entry.

**Cost.** A named node that goes down during its drain is replaced only after the replacement delay, like any other. A reader that has really lost its log learns that later while a named node is down. The end of the retention takes further topologies.
A controller of `992f56b7` ignores the list.

The script passed in all three forms, and `TestFeed_KeepsItsCursorWhileTheLastReplicaFromBeforeAMoveIsDown` replaces it. Its four cases fail without the fix.

## After a move beside a running feed

Another independent check by a model expired a cursor of 20 s after a finished drain, without a fault. A feed kept the topology of its start until a read failed. One that has caught up reads only leaders and
follows a transfer without a failure, so `RetainLog` never reached the new replicas. The archiver reads the topology every second, and did not have the bug.

A periodic read in each feed would fetch the whole topology from several nodes. The feed's client takes that of its own node instead, which is one atomic load, and so does the publisher of cuts.
`TestFeed_RetainsItsCursorOnReplicasThatAreNewerThanItsStart` fails without that.

An independent check by a model found that this wait had no such bound at first, because a draining node never becomes dead. With a replacement delay of 20 s, a shard still had two replicas of three after 60 s, also during `node remove`. Without a feed, that took 6 s.
Each new controller began the 10.5 minutes again. Now the plan also stores the downtimes of draining nodes, and the delay or a drain of a node that is down removes its name. The three cases of `TestFeed_DoesNotDelayTheReplacementOfARetainingNode` fail without that.

## Other tests

`TestArchive_HasNoGapIfAllReplicasMoveWhileItIsStopped`, `TestStore_RetainsEachPositionForItsLeaseWhateverOtherReadersDo`, `TestFeed_RetainsACursorWhileOtherFeedsComeAndAdvance` and `TestFeed_KeepsItsCursorWhileAllReplicasMove`, with the mutations
`move_ignores_archive`, `feed_releases_position_of_another` and `move_removes_retained_entries`. The test of a failed export now allows the lease to pass.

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

Three cases remain as known issues, in `restart_of_retaining_node_expires_cursor.py`. Each needs the node of the last old replica to be down:

| Case | Why the obvious fix was not taken |
|---|---|
| A reader needs the old log meanwhile, and most replicas lack it for 5 s | Waiting for every silent replica would stall an archive that has really lost its log, until that node is dead |
| The node is draining | A drain of a node that is down asks for its replacement, which a wait would delay |
| The controller changes, and forgets the wait | The new one cannot tell whether the silent replica retains anything, so every such move would wait |

Tests: `TestArchive_HasNoGapIfAllReplicasMoveWhileItIsStopped`, `TestStore_RetainsEachPositionForItsLeaseWhateverOtherReadersDo`, `TestFeed_RetainsACursorWhileOtherFeedsComeAndAdvance` and `TestFeed_KeepsItsCursorWhileAllReplicasMove`, with the mutations
`move_ignores_archive`, `feed_releases_position_of_another` and `move_removes_retained_entries`. The test of a failed export now allows the lease to pass.

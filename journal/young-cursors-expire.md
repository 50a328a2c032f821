---
kind: bug
area: feed
status: current
---
# Cursors that were seconds old expired

Independent checks by a model got `cursor_expired` for cursors of 6 to 40 s: a stalled consumer lost what waited in its socket, two consumers of one cursor shared a retention,
consumer 0 of 2 replaced that of the former single one, 256 short feeds evicted it, and a `node add` moved all replicas. The first four came from retaining one position per reader.

A node now keeps the minimum per shard of each 10 s, for five minutes: at most 32 maps for all feeds, and as many for archives and backups. It ignores a position that it has already truncated,
so an expired consumer retains nothing. Nothing can be released early. So while a feed or an archive runs, and for five minutes after a backup or an export, the log has the last
five minutes up to its budget, where it had the replay budget before. It still yields to a full disk and to a purge.

For moves, each replica reports its first entry and its first retained one, and a move stops while only one leaving replica has the latter.

| Option | Why not |
|---|---|
| Wait with the replacement as a voter | Four voters in three zones lose their majority with one zone |
| Wait with it as a learner | A node has at most 8, so 1,500 shards would wait in turns |
| Remove the replica, and only delay its erasure | A reader would have to search all nodes, and a drain would wait just as long |

So it stops before it adds the replacement, and all shards wait together. The first version also held back the exchange once a replacement existed, and so kept six voters for minutes after a `recover`. A consumer that never advances would renew the wait without end, so the controller ends it after 10.5 minutes.
A shard that needs a repair never waits. At first one missed poll counted as that, and a second check expired a cursor with a restart of 5 s. Now only a dead, draining or replaced node does. Only feeds count: when every reader did, a `node remove` waited five minutes after a finished export.
`node add` returns when only such waits remain, and `drain` and `remove` wait. Replacing fewer than all replicas of a shard normally waits for nothing.

Tests: `TestStore_RetainsEachPositionForItsLeaseWhateverOtherReadersDo`, `TestFeed_RetainsACursorWhileOtherFeedsComeAndAdvance` and `TestFeed_KeepsItsCursorWhileAllReplicasMove`, with the mutations
`feed_releases_position_of_another` and `move_removes_retained_entries`. The test of a failed export now allows the lease to pass.

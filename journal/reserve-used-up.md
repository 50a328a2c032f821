---
kind: bug
area: space
status: current
---
# Full disks had no exit

**Found by** independent checks by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After deletes with idempotency keys, all deletes were refused for good | Each stores a record for 24 hours, which a declined one fills with the value. They took the whole reserve, so no rewrite fitted | Once every live majority has a voter that has used half of the base, a write with an idempotency key gets `disk_full`. Other deletes go on |
| One dead node stopped the deletes of three others | The repair copied its replicas into their reserves, and retried four times a second | A node receives no new replica that would take half of the base, and waits 10 s after such an attempt |
| On disks of 48 MiB, plain deletes left a node without space for good, in 3 of 6 runs | Each flush adds a state key, which nothing counts. A shard was rewritten only after flushes of a quarter of its size, and a quarter of all shards exceeds the reserve | Once half of the base is used, 1% suffices. No node got stuck in 8 runs |
| An empty database kept 110 MiB of tables | A flush looked up every 128th deleted key, and each account had 32 keys, of which one was large | The hash of the key selects the sample, whose share follows from the shard's size |

**The sample.** Space matters once a fifth of a shard is dead. Records have at most 1 MiB, so one lookup in every `size / 40 MiB` deleted keys is expected to find 8 such records even in the worst case. Charging each tombstone
the mean record size was rejected: it needs the properties of every table at each flush, and still misses deletions of a few large records among many small ones.

**Rejected.** Refusing keyed deletes as soon as puts are refused would stop those of large records, which free more than they store, and every conditional delete over HTTP. The stricter threshold for new
replicas would keep a rebuilt node from ever getting as full as its peers.

Pausing a node's appends while a rewrite is pending was built first, and still left a node stuck in 4 of 15 runs. A trace showed that no rewrite was pending until none fitted.

**What remains.** The controller still chooses nodes without their free space, so a move to a full node waits for space. Another program can still take the reserve.

**Cost.** In a shard below 80 MiB, a flush looks up every deleted key. In one of 4 GB it looks up 1% of them.

**Tests.** The two `TestFullDisks_KeepTheReserve` tests, `TestSetOutOfSpace_FreesOverwrittenBytesBelowAQuarterOfAShard` and `TestFlush_ReclaimsOneLargeRecordAmongEvery32DeletedOnes`.

## Snapshots of large replicas

An excluded replica stages its snapshot beside its tables, but the reserve held at most 512 MiB of a shard, which is what a rewrite needs. A node of large shards therefore stayed excluded although its data had shrunk to fit.

The reserve now holds the whole largest shard. A snapshot must not grow an excluded replica, so each one that is allowed also fits. Measuring visits every shard, so a node with space only keeps a bound: the last measurement plus the bytes of flushes and snapshots since.

**Rejected.** Dropping the tables first removes a copy while it still counts as a voter. Removing and adding the replica needs the controller, and the new one is refused while the node is out of space.

**Wrong guess.** Four concurrent snapshots seemed able to take each other's space for ever, and receiving one at a time was built. Its simulation passed without it in 10 of 10 schedules, so it was removed.

**Cost.** A node gives up one shard's size in capacity, not 512 MiB: 0.6% with 167 equal replicas, 6% with 16, and half with one.

**Test.** `TestMeasureWorkspace_LeavesAnExcludedNodeRoomForItsLargestShard`. A shard above the old limit is too large for the simulation.

**On real processes.** One of three nodes had a disk of 3,200 MiB. The only shard grew to 2,800 MiB, and deletes left 1,200 MiB. At `651ab25` that node still lagged 150 s later. With the fix it caught up in 22 s. One run each.

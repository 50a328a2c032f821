# Full disks had no exit

**Found by** independent checks by a model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After deletes with idempotency keys, all deletes were refused for good | Each stores a record for 24 hours, which a declined one fills with the value. They took the whole reserve, so no rewrite fitted | Once every live majority has a voter that has used half of the base, a write with an idempotency key gets `disk_full`. Other deletes go on |
| One dead node stopped the deletes of three others | The repair copied its replicas into their reserves, and retried four times a second | A node receives no new replica that would take half of the base, and waits 10 s after such an attempt |
| An empty database kept 110 MiB of tables | A flush looked up every 128th deleted key, and each account had 32 keys, of which one was large | The hash of the key selects the sample, whose share follows from the shard's size |

**The sample.** Space matters once a fifth of a shard is dead. Records have at most 1 MiB, so one lookup in every `size / 40 MiB` deleted keys is expected to find 8 such records even in the worst case. Charging each tombstone
the mean record size was rejected: it needs the properties of every table at each flush, and still misses deletions of a few large records among many small ones.

**Rejected.** Refusing keyed deletes as soon as puts are refused would stop those of large records, which free more than they store, and every conditional delete over HTTP. The stricter threshold for new
replicas would keep a rebuilt node from ever getting as full as its peers.

**What remains.** An excluded replica stages its snapshot beside its tables, so one of more than about 1 GiB waits until the shard shrinks, the disk grows, or the replica is moved. Dropping its tables first
would remove a copy while it still counts as a voter. The controller still chooses nodes without their free space, so a move to a full node waits for space. Another program can still take the reserve.

**Cost.** In a shard below 80 MiB, a flush looks up every deleted key. In one of 4 GB it looks up 1% of them.

**Tests.** The two `TestFullDisks_KeepTheReserve` tests, and `TestFlush_ReclaimsOneLargeRecordAmongEvery32DeletedOnes`.

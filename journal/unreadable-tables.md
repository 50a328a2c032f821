---
kind: bug
area: damage
status: current
---
# A bad sector made a leader's keys unavailable

**Found by** an independent check by a model, which made `pread64` of one table return EIO on real processes.

**How it showed.** Gets failed for all of 45 s beside four intact replicas, and `status --check` passed. On a follower, the same fault stopped its compactions for good.

**Cause.** An I/O error is [no evidence of corruption](io-errors.md), so it only failed the request. That rule is older than the repair of single replicas, which erases nothing before its copy is complete.

**Fix.** Two seconds after an EIO, the engine reads the table's whole file. If that fails too, the shard is damaged: the replica hands over its leadership and is repaired from a peer.
Unlike a failed checksum, this damage is not stored, causes no salvage, and ends when a later read of the file succeeds. A shard with one replica has no peer, and would otherwise stay damaged after any outage of its disk.

Making the whole node unfit was rejected. It reads nothing once it has stopped leading, so it would lead again, and nothing would repair the table.

**What failed.** A reread every 2 s broke `TestMaintenance_BacksOffAndReportsProblemWhileReadsFail`, which bounds the reads of a failing disk. The delay now quadruples, up to 512 s.

**Cost.** An outage of a disk that lasts over 2 s copies the shards that were read meanwhile. Without a peer, the damage can outlast the outage by three times its length.

**Test.** `TestReadError_DamagesAShardOnlyWhileItPersists`.

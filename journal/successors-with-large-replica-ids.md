---
kind: bug
area: recovery
status: current
---
# Large replica IDs gave most shards the same successor

**Found by** an independent check by a model, which read each use of a replica ID after [epochs](trusted-stores-that-were-replaced.md) began to take theirs from the time. It was not run on real processes.

**How it showed.** A spread copyset divides the shards of a failed leader by a hash of the shard ID and the replica ID. With the IDs of an epoch in January 2027, the hash gave four successors
33, 16, 15 and 0 of 64 shards. With those of June 2029, one got 63. The IDs of `recover` had the same effect, depending on its second.

**Cause.** The hash combined the shard ID and the upper half of the replica ID with OR, so each set bit of that half hid one of the shard ID.

**Fix.** XOR, which changes nothing for IDs below 2^32. Below format version 6 the order stays that of the previous release, because a leader transfers to each member that it ranks first.

**Cost.** Each priority reads the node's format version, which was not measured.

**Tests.** `TestGetPriority_DividesShardsWithLargeReplicaIDs` fails without the fix. `TestGetPriority_MatchesThePreviousReleaseBelowFormatVersion6` fails without the condition.

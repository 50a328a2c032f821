---
kind: bug
area: overload
status: current
---
# Requests that waited for an erasure kept their credits and memory

**Found by** an independent check by a model. Unit tests confirmed it. It was not shown on real processes.

**Cause.** A wait for a lock returns its credit after two ticks, is refused if its connection is short of memory, and is bounded to an eighth of the shard's capacity. The waiters of an erasure are in a list of their own, which had none of these rules.
So the requests for one large partition could take a client's window, a connection's memory and the shard's capacity from all other keys until the erasure ended.

**Fix.** Each tick applies the same three rules to that list, and refuses the newest requests first. None of them has been evaluated, so the refusal is definite. An erase request that has begun only returns its credit.

**Cost.** Beyond about 3,600 requests in progress in a shard, one that has waited two ticks for an erasure is refused as overloaded. That includes erase requests that wait for their turn.

**Not changed: an erasure reads its whole slot.** A key is stored under its slot and its full text, and any text can precede the partition key. So only an index by partition, or another order of the keys, could bound the read.
The first adds a write to every put, and the second changes the format and the order of scans. Neither was tried. A slot is 1/65,535 of the keys, unless it also has a large partition.

**Tests.** `TestRequest_ThatWaitsForAnErasureReleasesItsCreditAndItsMemory`, with a mutation, and `TestRequests_ThatWaitForAnErasureLeaveCapacityForOtherPartitions`.

---
kind: bug
area: recovery
status: current
---
# `verify` removed a healthy replica after `recover`

**Found by** an independent check by a model, in a random sequence of commands on real processes, once in about 30 recoveries. Release 1e4daa5 has the bug too.

**How it showed.** `verify` reported a divergence of the metadata group without any fault, and removed the survivor's replica. The controller copied it back.

**Cause.** A node kept each shard's latest checksum with only its index. `recover` replaces the replica with one whose log uses the indexes again. A follower that had not applied the new entry at that index returned the checksum of the previous history.
The check before an erasure could have accepted such a checksum too.

**Fix.** A checksum also has the ID of its replica, which every recovery raises.

**Rejected.** Waiting until the index is applied leaves the case in which the new replica skips the checksum, because too many are running.

**Cost.** None is known.

**Test.** `TestRecover_LeavesNoChecksumOfTheReplacedReplica`, with the mutation `checksum_of_replaced_replica_returned`.

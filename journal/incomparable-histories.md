---
kind: bug
area: recovery
status: current
---
# A wall clock chose between two trusted histories

**Found by** an independent check by a model of [the order of epochs](trusted-stores-that-were-replaced.md#a-second-trust-ranked-below-the-first).

**How it showed.** `trust-disks` accepted copies from before an earlier `trust-disks`, with wall clocks an hour behind. The shard had moved since the first command.
When those nodes returned, the controller erased the trusted replicas with their writes, and reads returned the lost value.

**Cause.** The controller took the later membership for proof that the other replicas were obsolete. Between two epochs that do not know each other, "later" was only a comparison of wall clocks.

**No order exists.** Take two sets of disks of one shard that share no node, and never run together. In one execution the operator trusts the first set at 10:00 and the second at 11:00. In the other the
operator trusts the second at 10:00, with clocks an hour ahead, and the first at 11:00, with clocks an hour behind. Every node has the same inputs and clock readings in both, so the disks are equal.
The two executions need opposite choices, so every automatic choice erases the later writes in one of them.

**Fix.** A membership lists the histories that it continues, and so does a revocation. If the latest history would erase, revoke or ignore a replica of one that it does not continue, the controller
publishes a conflict instead, and all replicas of the shard stop. `trust-disks --keep-history` records the choice. The kept replicas then begin an epoch above both histories,
so the existing comparisons and the erasure need no second order.

| Option, judged without building it | Why not |
|---|---|
| Only skip the erasure | The placement routes clients to the lost history, which would serve for ever |
| A trusted store raises its epoch above that of a peer which has seen its lost positions | That peer can have been trusted later, while the store was off. Its writes would then be erased |
| Choose automatically if that evidence and the clocks agree | Both are wrong in the execution above if the clocks are |
| Let `recover` end the conflict | It changes no shard with a majority, and ranks logs by their terms, which are the same clocks |

**Cost.** The conflict also stops a shard whose clocks were right, which had continued by itself, and one removed replica of the lost history suffices for that. A membership grows by 8 bytes per `trust-disks`, up to 128. Format version 6.

**What remains.** A returning majority [serves until the controller has seen both sides](trusted-stores-that-were-replaced.md#no-node-can-stop-a-returning-majority-in-time). The metadata group still follows the clocks, because it
has to store the choice. It has no records, and its plan continues from the newest topology. The proof above rules out a right automatic order for it too.
A choice by the operator that is stored outside that group was not built. Each has an expected failure. [Copies from before a recovery](trusted-copies-from-before-a-recovery.md) are a further case.

**Tests.** `TestTrustDisks_StopsAShardWithIncomparableHistoriesUntilOneIsKept` replaces the expected failure and `TestTrustDisks_OutranksAnEarlierTrustWhoseShardHadMovedAway`, with both offsets of the clocks.
`TestTrustDisks_KeepsTheHistoryOfTheEarlierTrustOnRequest`, `TestTrustDisks_KeepsReplacedStoresWhoseClocksWereBehind` and `TestTrustDisks_ContinuesAnEarlierTrustWithoutAConflict` are new.

## Two commands in one second

Two commands that chose the same second and elected in the same term gave their histories one number, which hid the conflict. A trusted replica now starts at a random one of its epoch's first 2^18 terms.
Equal numbers remain possible, with a probability of about 2^-17 for three replicas on each side. The two histories still start from the same record version, until the kept one begins its next epoch.
`TestTrustDisk_BeginsDifferentHistoriesInOneSecond` replaces the expected failure.

## No routing version tells the previous import of every loss

The `import` of `992f56b7` notices a loss only if the routing version has risen. In the two executions above, each set of disks chooses its routing version from the same inputs, and so chooses the same one.
One execution needs the first set's version to be higher, and the other needs the second set's. So no choice is right in both while the sets cannot reach each other, and an import can end in that time.
A further rise once a node with the other number returns would only shorten that time, and was not built. The expected failure stays.

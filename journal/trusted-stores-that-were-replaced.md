---
kind: bug
area: recovery
status: open
---
# A returning node stopped the shards of trusted stores that had been replaced

**Found by** an independent check by a model. The case with a moved shard was found while writing the tests.

**How it showed.** Three of ten nodes were rebuilt, and later trusted on their earlier disks. When the other copyset returned, their shard stopped.
If they had been rebuilt twice, the stores with the only copies of the later writes became `damaged`. If the shard had moved away instead, the cluster never became healthy.

**Cause.** A trusted history repeats the lost membership versions and replica IDs, and a trusted plan the lost topology versions. Every comparison therefore preferred what was lost.

**Fix.** An epoch skips 1,024 replica IDs, and memberships are ordered by their next replica ID first. A revocation does not apply to a later membership, and a store with such a
replica is not condemned for being unlisted, but taken back. From format version 6 the metadata group has epochs too. A controller that finds a higher topology version continues its plan from that.

| Option, judged without building it | Why not |
|---|---|
| Raise the membership version, as `recover` does | A marker is confirmed only across one version, so a replica that misses the epoch would wait beside a bare majority |
| Skip replica IDs by the time, as `recover` does | `recover` ranks a replica that is not loaded by its ID, and would take it for a later recovery |
| Publish a term with each revocation | The planner and the comparison would still prefer the lost membership |
| Raise the topology version at the trust | It condemns every store that was replaced on an intact node |

**What failed.** With the order only in the planner, a new learner took the lost membership from a returning voter's answer, and waited for its voters for ever.

**Cost.** Format version 6. Replica IDs take two bytes after a trust, and six since the fix of the second trust below. The next promotion of such a shard first waits for a revocation, if any store was ever replaced.

**Tests.** `TestTrustDisks_KeepsServingFromReplacedStores`, `TestTrustDisks_KeepsServingFromStoresThatWereReplacedTwice` and `TestTrustDisks_KeepsTheWritesOfShardsThatHadMovedAway`. All fail without the fix.

**What remains,** each with an expected failure in `trusted_fleet_test.go`:

- A shard that had moved away has a majority in both histories. The returning one need not reach a trusted node, so nothing stops it before the controller has seen both.
  Closing that needs every start to wait for nodes outside its shards.
- A trusted plan can overtake the version of a topology that it has not seen, and then condemns the stores that only that topology names. Exempting every store with an unrevoked
  replica was not built, because the stores that were replaced before format version 3 have no revocations.

## Two outages that followed

**A store that the trusted plan had missed became `damaged`.** A store now stays active if a topology with a higher trust number names one of its own predecessors, and the controller takes it back. A recovery still condemns it.
The predecessor alone is no evidence, because that store can have returned. A descriptor forgets a former store at the next replacement, so the expected failure now replaces the store twice.
The test is `TestTrustDisks_TakesBackAStoreThatTheTrustedPlanHasMissed`, which had asserted the damage.

**A metadata group that was trusted below format version 6 had no epoch,** so a returning revocation stopped it until `recover`. A trusted replica now begins the epoch when the version rises, which costs one election.
The mark is in memory, so a restart of all trusted nodes between the two steps of the command loses it. The script on ten real processes now ends healthy, and
`TestExternalTrustDisks_BeginsAHistoryOnDisksOfThePreviousRelease` requires the epoch.

## The command refuses beside a silent majority

An independent check by a model ran these cases on ten real processes. Replaced stores kept serving. A shard that had moved away served the lost value for 0.5 s and 0.9 s
without any fault, and for as long as the trusted nodes were paused. `status --check` passed during that pause, because they were drained in the lost topology.
`2b6dd385` served it too, and then erased the trusted replicas with all 12 keys written since the trust.

While the metadata group has no leader, `trust-disks` now applies the rule of `recover`, and refuses if the silent nodes can be a majority of a shard. Starting them then loses no write:
`TestTrustDisks_RefusesWhileSilentNodesCanBeAMajority`, which fails without the check.

**Cost.** The command also refuses when no disk is old, for example with two zones of a large cluster down. Those addresses cannot answer, so `--ignore-silent-nodes` overrides it.
An old topology does not name the nodes that were added later, so it cannot count them. Starting the silent nodes beside old copies of a shard that had not moved made the copies `damaged`,
so the runbook stops the copies first.

The refusal also counted a node that was still opening its store, and advised `--ignore-silent-nodes`. The command now waits for it (`TestCheckNoSilentMajority_WaitsForAStartingNode`).

## A second trust ranked below the first

**Found by** an independent check by a model. Copies from before an earlier `trust-disks` skipped 1,024 IDs from the same replica ID, so the lost history stayed the later one.
After rebuilds the shard stopped. After a move, both histories still served 30 s later.

**Cause.** A sum depends only on the copy's own past, as with the [versions](new-history-reuses-versions.md).

**Fix.** An epoch sets the next replica ID to that of the shard's last recovery, plus 1,024 per second from that recovery to the epoch. Without a recovery, it counts from 1970.
`recover` advances by 2^30 per second, so a later recovery still ranks above the epoch without knowing it.

That option was rejected above, because `recover` ranks a replica that is not loaded by its ID. It now gives such a replica the version of a loaded one if an epoch up to
the replica's last term can have assigned the ID after that version, and so compares the two by term and index. Without that, it refused beside an intact replica with an equal log.

| Option, judged without building it | Why not |
|---|---|
| Order the memberships by their history numbers | The IDs would still repeat, and the controller erases only a replica whose ID is below the next one |
| The scale of `recover`, 2^30 per second | One epoch with a clock that is ahead would rank above each later recovery that does not know it |
| The time since 1970 in a recovered shard too | The IDs would exceed those of a recovery up to about 30 minutes after the first |
| Compare each replica that is not loaded with the range of IDs of a loaded one | That order is not transitive, so `recover` could miss the longest log |

**Limit,** which [a later fix](incomparable-histories.md) has removed. The copies know nothing of the lost epoch, so only the wall clock orders the two. If the clock is behind the time of that epoch, the lost history ranks later, as before.
The versions and `recover` have the same dependency. `TestExpectedFailure_TrustWithAClockBehindOutranksAnEarlierTrust` sets the trusted clocks back by an hour.
After rebuilds the shard stops until `recover`. After a move, once all nodes have returned with their data, the controller erases the trusted replicas, and reads return the lost value.

**Tests.** `TestTrustDisks_OutranksAnEarlierTrustWithReplacedStores`, `TestTrustDisks_OutranksAnEarlierTrustWhoseShardHadMovedAway`, `TestRenumberHistory_OrdersEpochsAndRecoveriesByTime`
and `TestSelectSource_DistinguishesTheReplicaIDsOfEpochsAndRecoveries`. All fail without the fix. Both cases also pass on ten real processes, in one run each.

## No node can stop a returning majority in time

Let a shard have moved from the nodes A to the nodes B, which are a majority of its voters and of the metadata group. All nodes stop. Then B starts, and gets no answer from A.

1. In the first execution A is off, or has been discarded after the move. B has every acknowledged write, and the guarantees require it to serve.
2. In the second, A has started from copies of before the move while B was off, the operator has trusted it, and it has acknowledged a write. A is now unreachable. B must not serve.

B has received no message since the stop in either execution, so it acts alike in both. Only A can avoid the second, by refusing the trust. If B was added after the copies were taken, A has the same disks
and gets the same answers as in a third execution, in which the shard has never moved and A is what `trust-disks` exists for. If A knows B as silent nodes, it does refuse, until `--ignore-silent-nodes`.
So the first window needs either a start that waits for former members, or no `trust-disks`. The proof does not cover the time from B's first contact with A to the controller's next round, which was 0.5 s and 0.9 s.
A check at the start could shorten that, and was not built.

---
kind: check
area: testing
status: current
---
# Simulation seeds: exact replay, and the seeds that have failed

CI refused a submission for `TestDrain_ThatShrinksTheMetadataGroupLeavesNoPlaceholder`, which had passed locally. A seed fixed a simulation's inputs but not its schedule, so a rare failure could
neither be repeated nor searched for. Under the overlay of `tools/replay`, `REPLAY_SEED` fixes the schedule too. Every commit changes the schedules, so a test has to pass with all of them, not with seed 0.

## The first sweep

At 807de4b, with the overlay and the `invariants` tag:

| Runs | Failures | Cause |
|---|---|---|
| Each directed test with `REPLAY_SEED` 1 to 100 | 13, all in the drain test | The fixture |
| Random faults, seeds 1 to 1,000 | 0 | |
| Seed 5241 with `REPLAY_SEED` 1 to 200 | 14 | The log store |

The fixture's `callAdmin` asked each node once, and returned the last refusal when the metadata leader changed. It now uses the production admin client. The removal of a replica, a Join, a put on a clone and
a comparison of checksums also made one attempt where they only set up or observe, and now retry. The mutation `removal_before_topology` shows that the drain test still finds its bug, with 20 of 20 schedules.

## The second sweep

At ceb2c9f, each directed test again ran with 100 values. Six tests that had passed the first sweep, or were new, failed once each, and one three times. So 100 values miss a rate below 1%, and the soak has to continue.

| Test | Cause | Change |
|---|---|---|
| `TestHeldFlush_BoundsTheLogAndDelaysNoOtherShard`: 100.7 ms against 100 | The product. The logs' room was low for a few milliseconds, and only a flush on the same worker or the next tick resumed throttled writes | A worker that has seen low room checks it in each cycle. In 24 schedules, 4 writes took over 50 ms before, and none after |
| `TestSharedDiskStalls_MoveAndSpreadNoLeader` | The product. One node's table reads had a mean of 58.6 ms during stalls of all disks, and its peers' 1.8 ms, so it counted as slow | A peer's sync time also explains a slow read |
| `TestRebuild_ReadsFromEveryFollowerAndNotFromTheLeader` | The test. Its values exceeded the log's budget, all followers were throttled, and the leader was rightly the source of one shard | Budgets that throttle nothing |
| `TestRestart_DiscardsOnlyUnsyncedRecordsAfterTornAppends` | The test. It waited for an append on node 1, but the four others had crashed before sending one | It waits for a majority's appends |
| Two tests hung | The overlay. gRPC retries a stream on a closed connection without blocking, so it kept the run token | The overlay yields in such a loop |
| `TestAdminRecover_WaitsForSilentNodesAndRefusesALostOneThatAnswersLate`, three times | The product. The survey gave up on nodes that had just crashed, before its timeout | Fixed in the admin client |

## Seed 5241: one append extended a segment sevenfold

It had failed once, and 24 reruns had passed. With replay, one print statement showed the cause. A follower's flush was held for 4 s, so it took no entries. It then caught up with as many as its log had room
for, which is nearly the whole replay budget: 468 KiB, as one record. A record was never divided, so it extended a segment of 64 KiB to 472 KiB. The retention assumes an active segment of normal size, and kept
seven older ones. The log had 1,048 KiB against the test's bound of 1,024. No answer was wrong. With the default segments of 32 MiB, it takes an append above that size.

**A wrong guess** blamed the held flush itself, and the files to which its entries are moved. There were none at that moment.

| Option | Verdict |
|---|---|
| Count the extension when dropping segments | The log is still too large until the maintainer's next pass, which the monitor saw |
| Limit the room that a follower is granted | The leader would send the rest again, and the room is divided among workers, so default settings would change too |
| **Divide the append between entries, in the writer** | Chosen. A crash between two parts leaves the same log as a shorter append. The format is unchanged, and other frames pay one comparison |

Only the last was built. With it alone, the 14 failing schedules passed at 807de4b. `TestAppend_OfSeveralSegmentsStaysWithinRetentionAndLeavesAPrefixAfterACrash` needs no schedule: without the
change its log has 608 KiB against a budget of 448. A single entry above the segment size still extends its segment.

## Seed 72: checksums are slow again

The final comparison gave each attempt 10 s. At the seed's 128 KiB/s, 1.3 MB take longer than that, so no attempt could succeed, whatever the product did. Checksums then got their own rate of 256 MiB/s. That was right for
the product, but no simulation had a slow checksum any more, and a review judged that weaker.

Half of the seeds again read checksums at 128 KiB/s. In those, an attempt may take the 2 minutes that the whole comparison has, and the other simulations keep 10 s. The comparison now asks all replicas at once, as
`onelog verify` does, because the scrub replaces a checksum that nobody waits for.

## Every seed that has failed

All are in `fixedSeeds`. A seed keeps its options and roughly its faults, but not the schedule that failed, so the fixes also have directed tests. [simulation-findings.md](simulation-findings.md) has the earlier ones.

| Seeds | Kind | Cause | State |
|---|---|---|---|
| 272 | **Wrong answer**: a lease expired 880 ms early | Its TTL counted from an older entry's time ([time.md](time.md)) | Fixed earlier |
| 36, 72, 638 | No recovery | A snapshot outlasted the log's retention | Fixed earlier |
| 615 | No recovery | A metadata voter was removed before its leader had the topology | Fixed earlier |
| 228 | No return to the preferred leader | Short throttling restarted a long delay | Fixed earlier |
| 8435 | No final comparison | A late repair, and abandoned checksums | Fixed earlier |
| 72 | No final comparison | The test's timeout | Test replaced |
| 5241 | Log above its budget | An undivided append | Fixed |
| 5293, 7193 | Simulated time stood still | The simulation: a read slept while Pebble's mutex waited for it | Avoided for read latency. An injected disk stall can still cause it |

The seeds of the first five bugs were not recorded.

## Real time

The watchdog allowed a simulation 5 minutes of real time, which freezes or a busy host could use up. It now fires when simulated time has stood still for 120 of its own one-second sleeps, so a freeze counts as one. A
simulation that waits without a timeout fails after 15 simulated minutes. The history check counts steps instead of seconds.

Flushes and compactions lower their thread's priority, and a simulation waits for them at every step. They no longer do so in simulations. In one pair of concurrent runs on a host with a load average above 200, a
snapshot scenario took 8.0 s instead of 11.3 s, and a random seed 1.4 s instead of 1.2 s, so the gain is uncertain.

### What does not replay

Two runs of the package with the `invariants` tag, in different orders and with different `GOGC`, gave the same number of operations in 329 of 330 simulations. Seeds 638 and 7193 also diverged when run alone. A trace of every
goroutine switch led to Pebble: with the tag `invariants` or `-race`, it disables a seek optimization according to a hash of the iterator's address. A lookup then reads another number of blocks, and each takes simulated
time. Both seeds have blocks of 1 KiB. Without the tag, five runs of each had identical logs.

The go command accepts no overlay of the module cache, and dropping the tag would drop the assertions, so this remains. Repeat such a failure a few times, or search for it without the tag.

## Mutations

`test/mutation` builds its tests with the overlay and fixes their seeds. With `-seeds 10`, which requires a test to fail with each of ten schedules, all 82 mutations were detected by the first test in their list.
Only `flush_leaves_cached_records` depends on the random faults, where one of the 22 seeds is enough.

## Damaged table properties

Nine of 2,500 schedules, among them seed 40259, lost a whole store to one flipped bit in a table. In each, the bit was in the properties of a table that was already open. No lookup reads those, but Pebble does when a
chunk of a rewrite divides the table, and that error names no table. The engine now marks the tables that the chunk would have divided. I first suspected the new reuse of table files, because the failure said that no damage had been injected.

## Ten thousand schedules with damage and full disks

Seeds 50001 to 60000 had eight failures, from four causes. None lost a write.

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 50424, 51686, 51741 | A TTL was wrong by 0.6 to 1.6 s | A worker that paused for up to a second read its peers' clocks late. A node that started meanwhile kept that error in its steady clock, and passed it to later ones | A sample that waited for the loop for over 100 ms lowers no estimate and starts no clock, unless that lasts for 8 s |
| 51798 | A shard with all its voters had no leader after a power loss | A learner had the longest log, and its promotion was not committed. Its log became the floor of the comparisons, and it could not campaign | That answer is ignored if every voter has answered and they suffice |
| 58259 | A damaged replica was never repaired | The repair held its flushes and waited for it to catch up, for which it needed a flush | The attempt ends when the replica is full |
| 50442, 52046, 58755 | `replay_bytes` exceeded its bound just after a start with an unreadable state key | The shard's last entry, which is beyond the stored commit index, pins an old segment until it is moved | A flush stores the commit index: see [unreadable-state-replay.md](unreadable-state-replay.md) |

**My first rule for the learner was unsafe,** and 13,300 simulations and 3,000 schedules of the consensus simulator passed with it. It ignored every learner's answer whenever the voters' answers sufficed. A review
built a state in which that answer was the only evidence of the applied membership, so the floor lacked a committed entry. The first rule for the clock let a loop that stays slow prevent the start of cluster time.

## A read error that dropped records

Seeds 60001 to 65000 had four more cases of that excess of `replay_bytes` (60421, 60787, 61780 and 62979), and seed 61791, in which the scrub found a replica with 151 of 183 records. One read of a table had failed during a rewrite.
To find the bounds of what remains of a divided table, Pebble v2.1.7 seeks in it, and does not check the iterator's error. It took the failure for the end of the table, and dropped the remainder. Release 1.0.0 has the same fault.
The engine's test of every failing operation had missed it, because its cache held that block.

The error cannot be returned through Pebble, and a comparison afterwards would come after the MANIFEST is durable. So a failed read or checksum of a table that is being divided now fails the engine, which discards every later change of the MANIFEST.
With that, seeds 60001 to 70000 fail only through the excess of `replay_bytes`, in those four and in 65254.

## Torn frames beside a lost store

In seeds 260157, 401088 and 403370, the metadata group had no leader after the faults. All three are the [known issue of torn frames](damaged-last-frame.md#what-cannot-be-fixed), whose expected failure is `torn_frames_block_majority`.
A power loss tore the last frame on two or three voters while another had lost its store. In 401088 that voter's node was empty, and in the other two a placeholder had taken its place. Each replica's wait reason named the torn logs.

A possible loss counts as none only once every voter has answered, and a lost store never answers, so only `trust-disks` ends this wait. The simulation's operator ran that command only if half of the other voters were lost.

**The wait stays.** In each seed, the torn logs and the lost voter are a majority. They may have acknowledged an entry that no other voter has, in frames that were damaged afterwards, and the remaining disks would be the same.
That holds for a placeholder too, because its replica counts until the leader has applied the removal. In 403370 a later membership change had closed that interval, so a finer rule could treat the three voters as all.
A membership does not say when a placeholder was made, and an error there would lose a write, so that rule was not built.

**The simulation now applies the remedy.** Its disk records each file of which a power loss has kept only some unsynced sectors. The operator trusts a replica only if all of this holds:

- Every node has started, and the replica's machine has no marker for the shard.
- At least one other voter is a placeholder or has lost its store, and the wait names exactly those nodes as silent.
- They are half of the other voters together with those that the wait excludes, that have no marker either, and whose log segment the simulation has torn or whose disk it has unmounted.
- Each of those excluded voters is in the same state, so none of them can become a witness.

All checks follow as before, so a write that `trust-disks` loses fails the seed. The record is cleared whenever the cluster is healthy between two rounds of faults. At first it lasted for the whole run, and an independent check by a model found that it could excuse the wait of a node that had caught up since.

Seed 401088 replays at `1f4478e`, and the later seeds 604400 and 610621 at `504bdeb`. They passed there with this operator, before it cleared its record. All five seeds are in `fixedSeeds`. `TestTornFrames_BesideALostStoreNeedAnOperatorOnlyIfTwoVotersHaveThem` builds the state, and
`TestDocumentedWait_RequiresThatTheSimulationHasTornTheFrames` shows that the nodes' report alone is not enough.

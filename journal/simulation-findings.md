---
kind: check
area: testing
status: current
---
# What the simulation found

Five bugs, all fixed. Each has a test in `internal/testkit/sim`. None broke linearizability or exactly-once; two expired records early, and three left a shard
unavailable. The schedule of a seed changed as faults were added, so old seed numbers do not reproduce them.

## 1. Two clock jumps in turn moved shard time by a day

Seen in 1 of the first 200 seeds: every session was refused as expired. A peer's clock estimate was the highest sample of the last 2 to 4 s, and stayed for ever
while the peer was down. One node's clock was a day ahead for 80 ms, another's a second later, and the two formed a majority of three voters. Shard time never
goes back, so every TTL and idempotency record of the shard had expired.

Fix: a sample more than 10 s below the estimate replaces it at once, and a down peer's outlying estimate is replaced by the median.
Test: `TestClockJumps_OfTwoNodesInTurnExpireNothing`.

## 2. With two known clocks, the slow one won

Seen in 2 of 1,000 seeds, with three replicas of which one was down or removed. The lower median of two clocks followed the one that had jumped back. Shard time
stalled, so new TTLs started in the past and ended early, and clients built expired sessions from the reported cluster time.

Discarding a clock that is behind shard time does not work for an idle shard. Fix: when the middle clocks disagree, the clocks of nodes outside the shard decide.
Without any, the node refuses requests, is not ready, and says why. Test: `TestClockJump_ExpiresNothingEarlyWhenOnlyTwoClocksAreKnown`.

## 3. A shard that could not flush served no reads after an election

Seen in 1 of 8 runs of the held-flush scenario. Throttled followers dropped every append, including the new leader's first entry, without which it serves no read.

Fix: a throttled follower that is not lagging accepts the start of a new term. Test: `TestThrottledShard_ServesReadsAfterALeaderChange`.

## 4. A restart undid a removal

Seen in 2 of 800 seeds with one replica per shard, and then scripted with three. The commit index is stored only with a later entry, and an idle shard has none. After
a restart the replicas used the old voters, one of which the controller had erased. With three replicas one more node down stopped the shard; with one it never
recovered.

Fix: a membership change returns only after one more entry has committed. Test: `TestRemoval_OnAnIdleShardSurvivesPowerLossOnAllNodes`.

The controller could also see the removal in a status just before that entry, and erase at once. 33ce3ae makes it wait.

## 5. The old-disk check deadlocked on an outdated membership

Seen in 1 of 800 seeds, with five replicas. A voter of the metadata group had missed the promotion of a rebuilt replica, and then two other disks were wiped. By its
own membership it had reached two of four voters, so it stayed inactive, and could neither learn the new membership nor give the third vote. The wiped nodes
need the metadata group to rejoin.

Fix: a node that sends pre-votes or appends to an inactive replica replaces a missing voter in its check.
Test: `TestOutdatedMembership_DoesNotKeepAVoterOutOfAnElection`.

That rule could lose a write, and [logged evidence](missed-removal.md) has replaced it.

## In the simulation itself

One seed in 1,500 hung. A simulated Write failed while the same connection's Read still waited for data in transit, and gRPC retried new streams in a loop
that stopped simulated time. A reset now follows the data.

## Runs

| Seeds | Faults added before the run | Failures |
|---|---|---|
| 200 | the first 22 kinds, and rollback | bug 1 |
| 1,000 | | bug 2, twice |
| 700 | drains, slow workers, read and directory latency | none |
| 300 | small engine sizes, expiring records | none |
| 900 | reads from every node, 1 replica, 7 nodes | none |
| 800 | rapid faults, flushes held for the whole run | bug 4 twice, bug 5 |
| 1,500 | | the hang above |
| 1,800 | | none |

The last run (seeds 5001 to 6800, at 79b595a) checked 4.8 million operations through 1.4 million flushes, 700,000 truncated segments, 30,000 elections,
24,000 membership changes and 9,900 snapshots.

## 10,000 seeds

Seeds 1 to 10,000 ran once on each of three commits, one process per seed as in `run-seeds.sh`, on 13 machines of 8 vCPUs in 4 to 6 minutes.
The five crash-point tests ran beside them with `-sim.stride 1`.

| Commit | Failed seeds | Checked operations | Flushes | Truncated segments | Elections | Membership changes | Snapshots | Crash points | Failed |
|---|---|---|---|---|---|---|---|---|---|
| 630129b | 0 | 26,891,939 | 8,074,473 | 3,771,780 | 168,224 | 133,302 | 55,986 | 1,514 | 0 |
| d40bdad | 0 | 26,892,506 | 8,109,649 | 3,773,254 | 168,506 | 132,470 | 55,591 | 1,514 | 0 |
| ee44192 | **1** | 26,835,875 | 8,067,155 | 3,761,392 | 168,584 | 132,852 | 55,809 | 1,506 | 0 |
| ff9701b | 0 | 26,263,134 | 7,890,074 | 3,643,859 | 168,178 | 133,779 | 55,943 | not run | |
| 5289661 | 0 | 26,462,739 | 7,914,401 | 3,622,278 | 168,305 | 134,452 | 56,142 | 1,507 | 0 |
| 60a7f44 | 0 | 26,582,834 | 7,941,663 | 3,640,517 | 168,570 | 133,982 | 56,144 | not run | |

ff9701b is a later run, with the two fixes for seed 8435: each seed once, on 20 machines of 8 vCPUs in about 3 minutes, without the crash-point tests. The last two rows follow
the changes to the write path, and took 14 and 17 minutes on four such machines. Before them, seeds 1 to 4,000 passed at 41d3d63, and 4,001 to 7,000 at 5df1857. The seeds also
missed [two defects that a review found](independent-check.md#4-steady-followers-did-not-count-their-memtables).

The seeds missed two bugs that the [check on separate machines](independent-check.md#findings) found: two wrong clocks among three running voters of five, which
ee44192 fixes, and connections that stay in TCP's retransmission backoff after a partition, which e9b99eb fixes.

### Seed 8435 at ee44192: the final comparison of replicas never completes

No answer was wrong and no checksums differed, but the run ended before its history was checked. Four instrumented repeats reproduced it once. The seed passed on the
two earlier commits; runs are not fully deterministic, and nothing in the log points to the clock fix.

1. A fault removed a replica of the metadata group. The controller repaired that only 29 s later, although it should notice a change in about 3 s. The reason was not traced.
2. The workload wrote for those 29 s, which about tripled the shards' log indexes.
3. At this seed's snapshot rate of 128 KiB/s, a checksum of one shard then exceeded the test's timeout of 10 s.
4. A node never cancels a checksum that was abandoned or replaced. The retries and the scrub, every 5 s here, therefore share the rate. In the first failure a newer checksum had apparently replaced the requested one.

`onelog verify` waits 30 minutes, so step 3 belongs to the test. Steps 1 and 4 belong to the product.

Both are fixed, and the test is unchanged. The 29 s were the controller's 30 s between polls that list replicas: a change that it had not made itself did not show in
its short polls. Those now compare each node's count of membership changes. A checksum is cancelled once a newer one has replaced it and nobody waits for it. After
the two fixes, which were not tried separately, the seed passed 64 of 64 runs.

## Flush lag

The log throttles a node when more than eight shards hold its oldest segment. The random schedules have at most six, so no seed had reached that code.
`TestFlushLag_EndsAndKeepsPromisesUnderFaults` runs the same faults on 16 shards while flushes stall. An instrumented build reached the lag in five of its first six seeds.
Seeds 1 to 1,000 passed at 5df1857, and 1 to 500 at both 5289661 and 60a7f44.

Its first version failed 1 of 800 seeds, with two leaders in one term, and then stopped advancing simulated time; that stop was not traced. It stalled all table I/O, which kept one of
three nodes from starting. A second node's disk was then rolled back, and the third, the only one that had seen the later state, crashed. That is the documented limit of promise 6, which the
random schedules avoid by letting no other fault overlap a rollback. The test now stalls only the writes of new tables. Its checks are unchanged, and `simulation.md` has its review.

One run of this test and the steady follower's scenario under `-race` aborted after 0.6 s in the race detector itself (`ThreadSanitizer: CHECK failed`, `slot_locked`), without a report of a
data race. Three later runs, together and alone, passed. The cause was not traced.

## Five of 1,000 seeds did not recover in time

Seeds 1 to 1,000 checked 2.8 million operations on the new write path without a wrong answer. Five did not reach a healthy cluster. All three causes are fixed.

| Seeds | Observation | Cause | Fix |
|---|---|---|---|
| 36, 72, 638 | A follower stayed thousands of entries behind, at the index of a snapshot | At 128 KiB/s, each snapshot outlasted the log's retention | The log's tail travels with the snapshot |
| 615 | A metadata group of four nodes lost its quorum to one wiped disk, 60 ms after a drain | The controller sent the removal and the new topology at once. A leader that got the removal first still counted four replicas, and left a placeholder | The controller removes a metadata voter only once the leader has its topology |
| 228 | A shard never returned to its preferred leader | With 16 KiB of memtables that node was throttled in 2% of the leader's ticks, and each such tick restarted a delay of 6 s | The delay is twice the time of the throttling, up to 6 s |

Seed 615 failed 6 of 8 runs, and passed 6 of 6 with the fix. `TestDrain_ThatShrinksTheMetadataGroupLeavesNoPlaceholder` stalls the leader's topology file, and so needs no luck.
A refusal by the leader would have needed a new field in the request, and the controller already knows each node's topology version.

Seed 228 passed ten reruns without the fix. A scenario with its options restarted the preferred leader twice, and the shards returned after 54 and 7.5 s.

Until then every simulated machine counted as lightly loaded, so only lazy followers confirmed reads through a stream. Of each five seeds, two now have machines that are half busy, and one alternates every second.

## 10,000 seeds on the new write path

The binary had the `invariants` tag. Seeds 1 to 10,000 took 4 to 9 minutes on 25 machines of 8 vCPUs.

| Commit | Seeds | Failed seeds | Checked operations | Flushes | Truncated segments | Elections | Membership changes | Snapshots |
|---|---|---|---|---|---|---|---|---|
| 00618ea | 1 to 10,000 | **2**, in the simulation itself | 28,199,190 | 8,021,826 | 4,393,835 | 191,255 | 131,159 | 54,213 |
| 4adb6b4 | 10,001 to 12,250 | 0 | | | | | | |
| c668bb1 | 1 to 10,000 | **1** | 28,189,272 | 7,999,022 | 4,239,009 | 190,844 | 130,852 | 54,060 |

Seeds 5293 and 7193 stopped simulated time. With Pebble's mutex held, a rewrite's excise waited for a block that another reader was loading. In the dump of 5293, that reader slept for its simulated latency, and
a third goroutine waited for the mutex. On a real clock the read ends. Since 4adb6b4, table reads end before an excise and take no time during it. Seed 5293 passed 184 reruns without that
change, so only the dumps support it. An injected disk stall can still cause the same stop.

Beside the seeds, `onelog chaos` ran twice for 5 minutes at 00618ea and once for 2 minutes at 4adb6b4: 680,069 operations, 273 faults, and no violation. It now sends bursts of concurrent retries. In an
instrumented run of 15 s, 8,170 of them joined a pending original, and 302 took the position of a dropped one.

At c668bb1, seed 5241 exceeded the bound on the log's size, which is new in these schedules: 1,097,728 bytes against 1,048,576, with segments of 64 KiB and budgets of 512 KiB. The node had had a held flush
that began 4 s earlier. 24 reruns passed; [exact replay](simulation-seeds.md) later found the cause. No seed gave a wrong answer. Two `chaos` runs of 4 minutes at that commit had 416,793 operations, 183 faults and no violation.

# What the simulation found

Five bugs, all fixed. Each has a test in `internal/sim`. None broke linearizability or exactly-once; two expired records early, and three left a shard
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

Remaining: a replica that missed a removal still counts the removed voter, so it waits for one more node than the current majority needs.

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

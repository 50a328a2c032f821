---
kind: bug
area: overload
status: current
---
# A bulk load left its compactions to the payments

**Found by** the [run on 45 machines](fleet-at-its-limits.md#what-stands-in-the-way): after a preload, `services` had 1.3 million errors in 85 s, and throttled nodes handed over 3,100 leaders.

**Cause.** Bulk writes waited only for a throttled replica, and so stopped at the same depth of level 0 as every other write. A load that outruns the compactions ends at that depth, and the next flush of the payments stalls.

**Fix.** Bulk writes wait while any member has over 24 tables of a shard in level 0, where compactions already take no pause. Flushes still wait at 60. While bulk writes arrive, the leader sends a heartbeat every 200 ms,
whose response already had the field for the progress of compactions. Compactions get a normal priority at the same depth instead of 48, because a bulk load would otherwise wait for starved threads.

| Option | Verdict |
|---|---|
| A flag in the transport's frames | All eight bits are taken, and it could not tell a hung compaction from a slow one |
| Followers report each change | A lost report needs the poll anyway |
| Limit only the leader's own level 0 | A copyset with one leader has four other disks |
| Return to a stall at 36 tables | The load ends at that stall too |

## Leaders

Nodes with the same debt are throttled at different times, because each resumes when one of its compactions ends. Both rules that move a throttled leader took the others for faster.
A peer now counts as throttled for the slowness detector while its compactions are behind. A leader with that debt polls its followers, and does not yield to those that share it. The rule for a [stalled leader](stalled-leader-blocks-majority.md) takes no such follower for idle either, without which the test failed again. A node whose peers keep up still hands over.

| Simulation of five nodes with slow compactions | Before | After |
|---|---|---|
| Refused attempts of 128 payments after a bulk load | 60 | 0 |
| Transfers of 20 leaders under an overload of ordinary writes | 255, with a third more writes | 0. With only the detector's rule and the poll, 84. With only the leader's rule, 121 |

**Wrong guess.** My first simulations moved no leader, because their copyset had one leader. Only a spread one shows it. Small shards also hid the debt, because rewrites replace their compactions.

**Cost.** A bulk load that outruns the compactions now runs at their rate, and each of them merges fewer tables. In a simulation that charges a fixed time per output table, which is the worst case, it took 200 s instead of 63.
The fleet has not run this.

Three real nodes and the generator shared three cores of a busy host. The runs alternated. No request failed in either version, so they show the cost and only a mild form of the fault.

    bench/run.sh --nodes 3 --replicas 3 --shards 16 --keys 400000 --records 21 --record-size 48 --rate 20000 --warmup 0s --duration 15s -- --cpus 2 --workers 1 --log-replay-budget 8MiB --log-retention-budget 128MiB

| | Before | After |
|---|---|---|
| The preload, seconds | 63, 47, 46 | 88, 67, 66 |
| Highest p99 of the payments' first three seconds, ms | 293, 183, 67 | 91, 46, 75 |

**Tests.** `TestBulkLoad_LeavesRoomInLevel0ForThePaymentsThatFollow`, `TestCompactionDebt_OfAllNodesMovesFewLeaders` and `TestBulkWrite_WaitsForTheCompactionsOfAnyMemberAndDelaysNoPayment`.
The second first allowed no transfer. With seed 4 the slowest node rightly handed over after its peers had caught up, which took 8. It now allows 19, and has 41 without the fix.
The first had waited for the whole load, which exceeded the simulation's time limit on one core, where only one compaction runs. Its load now ends after 15 s.

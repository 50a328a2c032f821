---
kind: bug
area: testing
status: current
---
# Three tests were loosened, and two alerts were silent without a target

**Found by** [an independent check by a model](check-of-all-promises.md), in the history of the tests.

| Test | Now |
|---|---|
| The erasure simulation ran one seed | It runs four again, and passes. They take 35 core-seconds, from 13 |
| The relay past a cut link got 1,100 ms instead of 850 | It has 850 ms again, since a silent link is [unusable sooner](stalled-connection-after-partition.md) |
| The handler queue had to refuse from a delay of 100 ms instead of 60 | It [refuses at 60 ms again](handler-queue-limit.md) |
| The test of refusals in a slowdown was changed | It has 20 s again, with [a fix](slow-shards-count-as-stalled.md) |
| The test that leaves a hot shard alone no longer saturated all cores | It saturates all of them again, with [a fix](hot-shard-without-room.md) |

**The alerts.** `OneLogClusterDown` and `OneLogRestorePointOld` compared `up` with 0. A job without a target has no such series, so neither fired after service discovery had removed the targets,
or for a misspelled job. Both now also test `absent()`. The cost is that a cluster without an archive must delete the second rule. All other rules are silent then too, and these two cover them.

`TestExternalAlerts_FireForDownAndMissingTargets` evaluates the rules with `promtool`. Three of its eight cases fail with the earlier rules. It makes only those two and `OneLogNodeDown` fire.
`.ci/run` unpacks that one program, because the installation of its package would start a server.

## The edits since 992f56b7

A second independent check by a model read the edits to existing tests, test tools, mutations, scenarios and the gate, up to `d439c254`: the net change of each older file, and each commit that
changed a line of a newer test. It did not read the new tests, or run the newer scripts that were deleted with their fixes. No seed count fell, and no skip was added. These edits are not strictly stricter:

| Edit | Verdict |
|---|---|
| The limiter's 14 tests were deleted with it. Their successors warm up for 2 or 5 s, instead of 0.3 or 1 s | **Not justified.** Slowdowns fail with the old times: [an open bug](new-load-counts-as-surge.md), with an expected failure. The stalls, the steady backlog and the risen latency pass, and are restored |
| Those tests also required refusals within 0.8 s of a surge, no credits 0.4 s after an overload, and the shedding of an outage's backlog at 95% load | They fail, by the [documented rule](../docs/internals/admission.md#lasting-overload). A surge takes 1.0 to 1.3 s, which is a known issue |
| A hot slot stayed hot at 70% of the writes instead of 50, and was not hot at 5% instead of 10 | **Restored.** 3,000 runs pass |
| The planner's test of slow nodes beside a saturated leader was deleted | **Restored** |
| A whole copyset was saturated instead of one node | **Restored,** for the node that leads one shard. A fixed node now loses its shards, and with them the model's only load |
| The archive on slow storage no longer had to contain the last write | **Restored** |
| The consensus simulator ran only at format 6, although a rolling upgrade runs at format 5 | **Restored.** Each seed runs at both |
| The planner's model has other follower costs | The old ones pass too. Other seeds found [a remaining limit](noise-of-withheld-cpu-time.md), with an expected failure |
| Three loads that the planner had to concentrate are lower or stay spread, and the tolerance of a division is lower | Justified: it [concentrates only what it predicts to fit](leaders-by-capacity.md). Staying spread refuses nothing |
| Shared compaction debt may move 19 leaders instead of none, under a shorter load | The test was wrong, since a node whose peers have caught up must hand over. One of 12 seeds moved 8, and the others none. With the old load, one of 15 runs moved 8 too |
| A delayed repeat of a decline comes later | Justified: at the old time it gets its decline instead of an unknown outcome, which a new test covers |
| A failed export retains the log for five minutes, and its mutation is gone | Justified: no reader releases a position early now |
| A purge may end 2 s after a stalled flush instead of waiting, and frees the segment of a damaged entry | Justified: it moves those entries aside |
| The test of the headline cuts one more node's links | Justified: another leader now takes over from the old fault, which has its own simulation |
| The simulation resumes shards, and its feed accepts a changed history, after `trust-disks`. Imported holds need `resume` | Justified by those contracts |
| Five tests of absences ran only at format 5 | They run at both formats again, since `20973a43` |
| A recovered shard is read through five nodes instead of three | The test was wrong, since any of them can lead |
| A node may map 640 MiB instead of 512 | The test was wrong. It now bounds the resident peak at 512 MiB, which is the promise |
| The test of an unreachable consumer opens its feed again if that ends for another reason | An added retry, accepted: it passes only once the node has counted the stalled connection |
| The libraries' lifecycle test has a budget of 8 GiB | Accepted, since it now opens feeds in three programs, and the default allows four. It also passed 13 runs without |
| Java's calls after a full heap are no longer tested, and the gate omits two scripts that need idle cores | Each is a known issue that CI does not show |
| Tests of the file pool, `StreamRecords`, rounds and the gates of format 5 were deleted, with one mutation | Justified: that code is gone |
| A unary call without its message no longer has to time out | Justified: that now happens only while over half of the budget for calls is used, which a new test covers |
| After an outage, `accept-clock` may refuse if late clocks have run alone, and a test of stored time first gets the report of a peer | Justified: those nodes now record early TTLs. The outage also writes during that time, which it had skipped |
| The negated bounds of a decline admit no increment that overflows | Justified: the product admits less, which a new test covers |
| Five older scripts were deleted as fixed | Four pass unchanged. `hanging_flushes_throttle_node` cannot name salted tables, and its simulation hangs 12 flushes instead of 9 |
| Five mutations name another test | Accepted. Their earlier tests remain |

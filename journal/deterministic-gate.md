---
kind: decision
area: testing
status: current
---
# A gate that gives the same answer every time

CI refused three submissions in a row, each for one different test that had passed locally. Fixing such tests [one by one](intermittent-tests.md) had not converged: about 1,500 package runs
under load exposed a dozen, and the next CI run found another. The refused work was recovered without its history, as commit `9d2e5fa`. Hashes in this journal that Git does not know name its former commits.

## Options

| Option | Verdict |
|---|---|
| Keep fixing the tests that fail under load | Tried before. Load samples stalls of a few milliseconds, and finds one case of a kind at a time |
| Repeat a failed test, or drop it | Rejected. Most of the causes below were faults of the product |
| **Provoke each kind on purpose, and fix it in one place** | Chosen |

There were three kinds.

1. **The product gave up before its caller's deadline.** Each client now has one retry loop: [client-deadlines.md](client-deadlines.md) and [admin-deadlines.md](admin-deadlines.md).
2. **Fixtures made one attempt.** They now retry until the test's deadline, and tests of a first attempt run in simulated time.
3. **The gate drew new inputs and schedules in each run.** It now fixes both, and `.ci/soak` does the searching: [simulation-seeds.md](simulation-seeds.md).

## Replay

With the overlay, the test that CI had last refused failed with 13 of 100 values of `REPLAY_SEED`, and seed 5241, which 24 reruns had not reproduced, with 14 of 200. Both causes were then found within minutes.

The overlay had been verified only on release 1.0.0, and the newer code broke it in three ways.

| Symptom | Cause | Change |
|---|---|---|
| Every simulation hung | Flushes lower their thread's priority and exit with it. That exit never returns to the scheduler, where the run token was passed on | It is passed on before the thread ends |
| 2 of 13,500 simulations hung | gRPC's transparent retry spins until another goroutine has replaced a closed connection | A goroutine yields after 2^20 mutex locks in a row |
| A test of a cache bucket's size failed | The overlay adds 4 bytes to `sync.Mutex` | The test subtracts them |

The other 27 packages with bubbles, property tests or queue models ran with 60 seeds each, and with 10 under the race detector. Only that size test failed.

A fixed seed does not make a test right. Every commit changes every schedule, so a test that fails with 1% of them refuses 1% of the commits, only now repeatably and before the submission.

## Stalls

`tools/stall` freezes a test's processes, or blocks its disk, for 6 s at random times. A delay inside the fault-injecting file system would have missed the asynchronous write path, and the ordinary binary. Freezing the test's
file system would block every write call, also those of the log files. So the tool puts that file system on a loop device, and freezes the file system below it. Page-cache writes then continue, and syncs wait.

Stalls found faults that a fixed timeout and a retrying test had hidden together:

| Finding | Frequency | Kind |
|---|---|---|
| Nodes that forward large requests to each other deadlock on their memory pools | Once, as soon as the 5 s limit on forwarding was gone | Product |
| The forwarding router of `bench` forgot its only node after a refusal | 4 of 8 stalled runs | Product |
| A node that was paused while its peers died named a dead leader for good, so `onelog_leaderless_shards` was too low | 1 of 9 frozen runs; 0 of 1,600 plain runs of that test | Product |
| An imported idempotency record expired 11 s later than the original | 1 of 9 runs with stalled disks | Test. Retention time stands still without a leader, so the bound now includes the measured stalls |
| A leader probe is a sampled read without an engine read | 1 of 4 runs with stalled disks | Test. The exact count is checked in simulated time |
| A node that had forwarded a request to itself kept that stream open | 2 of 2 stalled runs | Test |
| A session write ended as unknown during `accept-clock` | 1 of 2 stalled runs | Test. That outcome is documented |
| A frozen file system blocked a log thread before any worker | 1 of 4 stalled runs | Test |

**Wrong guesses** about the dead leader were a vote that arrives after its connection has closed, and a leader that never checks its quorum. 400 simulated schedules without a pause showed neither.
The status of a hung real node then showed that all its replicas were inactive, as they are after a pause, and an inactive replica ignores changes of its peers.

For the upgrade test, a limit on requests in flight was expected to keep release 1.0.0 from refusing any during a disk stall. It also refuses them as throttled, and cannot be fixed.

## Load and the race detector

A package now runs at most four clusters at once, where it ran one per core. A semaphore across processes would be a tighter bound, but a test that starts two clusters could deadlock on it.

The race pass used to start servers without the race detector, so it repeated the real-process tests for little gain. It now covers the code in the test's process, and `.ci/soak` builds the servers
with the detector too. Five such runs reported no race.

## Review

Retrying fixtures can hide what a test is for. An independent review of all test edits found five weakenings and three minor ones. It proved the first with a server that answered every second `DELETE`, scan and
compare-and-set with 503, which passed all tests. The others were an upgrade test that no longer bounded an outage, too wide a waiver of its refusals, a progress check made too early, and two tests that could
repeat until they passed. All eight were corrected.

A second review of those corrections found that one of them let a stream end without a response, and that the new bound of the imported record was looser in a long run. Both were corrected as it proposed. It left these:

- In the upgrade test, a measured stall of the host excuses refusals for overload while nodes of release 1.0.0 run, even if no node has logged one.
- A divided append can leave up to half of a small log segment empty, and an eighth of one of the default size.
- The peers' sync time raises the threshold for slow table reads at all times, not only during a stall.

## Result

| Runs | Commit | Failures |
|---|---|---|
| 117 directed simulations with 200 values of `REPLAY_SEED` each, and 2,000 fresh seeds of the random faults | `5d4130e` | 0 of 25,400 |
| The 12 real-process packages in random order: 10 runs with freezes, 10 with stalled disks, and 6 plain | `79a2e95` | 0 |
| All other packages with freezes, twice; `test/limits`, 6 times | `79a2e95` | 0 |
| `go test ./...` on 2 cores | `e5cef2c` | 0 |

The first complete run of the new gate failed for a reason that no run of a single package had shown: the upgrade test passed the time until its deadline to `bench`, which accepts at most 30 minutes, and only the gate allows 40.
After that fix, the test passed 24 runs, six at a time.

The gate is not wholly a function of the commit. Real-process tests have real schedules, and [a few simulations do not replay](simulation-seeds.md#what-does-not-replay) with Pebble's assertions.

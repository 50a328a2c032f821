---
kind: decision
area: testing
status: current
---
# One queue for all checks

`.ci/run` took 34 and 64 minutes at two landings. It had 15 serial steps, each of which ended with a few long tests on an otherwise idle
machine, and 140 of the 312 mutations rebuilt the simulation at 20 to 34 core-seconds each. The target was 12 minutes on 32 cores.

## Cost

Each step was measured by itself, on 5 to 12 cores of a 32-core machine with a load of 15 to 40, and a partly warm build cache.
"Reserved" is the sum of each job's duration times the cores that the queue reserves for it. The sums omit unit tests under 2 s (about 230 core-seconds).

| Step | Core-seconds | Reserved | Longest job after division, s |
|---|---|---|---|
| `race` | 5,246 | 6,070 | 121 |
| `test` | 1,938 | 3,023 | 59 |
| `mutation` | 851 | 1,200 | 62 |
| `crash-points` | 594 | 612 | 120 |
| `lint`, `tools` | 477 | 477 | 34 |
| `repro`, 31 scripts | 322 | 1,159 | 106 |
| `limits` | 252 | 1,013 | 61 |
| `external`, without the upgrade tests | 81 | 111 | 14 |
| Sum | 9,761 | 13,665 | 121 |

13,665 reserved core-seconds are 7.1 minutes of 32 cores. With an estimated 2,000 more for a cold build cache, the short tests and the
upgrade tests, and a minute for the installation, the expected duration is about 9 minutes. That was a calculation. The first whole run, with 3,671 jobs, a partly warm build cache and eight processes of fault seeds beside it, took 555 s and 11,615 core-seconds.

Six mutations turned out to depend on the schedule, and each change of the code draws new schedules. `go run ./test/mutation -seeds 5` finds such ones. In the four that were examined, the
test's scenario missed its own precondition: a node that did not answer counted as empty, the disks were not full, the leader had left, or no election followed.

## Mutations

| Option | Verdict |
|---|---|
| One build per mutation | The former design: 2,800 to 4,800 core-seconds for the builds of the simulation alone |
| Switches in the production source | Rejected: they would ship, and cost time on hot paths |
| The mutated body as a block or closure inside the function | A block repeats labels. A closure's signature does not compile where a parameter hides a package, as in `request *request.X` |
| **A mutated copy of the function in the overlay, and a dispatch at the start of the original** | Chosen. The definitions stay text replacements |

308 of 312 mutations change only function bodies and imports. The other four keep their own builds. All 312 were still detected, in 854
core-seconds, of which 204 were the builds. A dispatch could itself make a test fail, which would count as a detection. In a control run,
each copy had the original body: the first tests of 300 mutations then passed. Two other tests failed, as they did at that commit without any overlay of mutations.

## Scheduling

| Question | Options | Choice |
|---|---|---|
| Cores for real-process tests | CPU affinity, or reservations | Reservations. Each other job is limited by `GOMAXPROCS` to about what it reserves, and builds and simulations run at niceness 19. Affinity leaves a core idle while its test waits, and these tests mostly wait |
| `test/limits` | Alone on the machine for 100 s, or a large reservation | 12 cores per test. Its tests use 0.1 to 6.3 cores on average, and passed at a load of 18 to 25 |
| Subtests, which cannot be listed without running them | A flag in each test, a patch of `testing`, or names from the last run | Names from the cost table, plus one job that skips exactly those. An outdated table costs time, and never a subtest |
| A large job at the head of the queue | Start smaller ones meanwhile, or wait | Wait, so that the large job is not the last to start |
| Ports | A network namespace per job, or the existing reservation | The reservation is a bound UDP socket, so it already holds across processes |

Under the race detector, division cut `TestRecover_CanBeRepeated` from 188 s to 38 s, and `TestSlowNode_Yields` from 141 s to 39 s. The
slowest crash-point test went from 320 s to 120 s. These are the subtests' own durations in the undivided run. The engine's tail became
121 s through one process per test. The fixed seeds of the random faults stay in one process with four threads, because that test checks
the sums of their counters.

**Wrong guess:** the work had been estimated at 17,000 core-seconds, which would have left no room for reservations above the average use.

## Reproduction scripts

All scripts ran five times, all at once. Eight rows are now deterministic: they failed five times, and by their construction a slow machine
does not make them pass. `large_values_cause_elections` and `voters_fail_after_membership_change` each passed once. The others depend on which
node leads, or on a race, and stay scheduled.

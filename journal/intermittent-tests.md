---
kind: check
area: testing
status: current
---
# Tests that failed without a defect

This first attempt fixed the tests one by one, and CI refused the next submission too. [deterministic-gate.md](deterministic-gate.md) has what replaced it.

CI failed twice on tests that passed on a quiet machine. It runs eight packages at once on 32 cores, and many of their tests start clusters of real processes.
The test binaries were therefore run repeatedly in random order, with the invariants and under the race detector, 4 to 8 at once on each 8 cores and with `-test.parallel 32`.
That gave load averages of 20 to 80.

## Findings

| Symptom | Frequency | Cause | Change |
|---|---|---|---|
| `no free ports` | 15 of 1,043 runs of a package | There were 50 blocks of 200 ports for all clusters of all packages | 133 blocks of 48 ports. A large cluster takes several |
| `address already in use` | 37 of those runs | Those machines' ephemeral ports start at 16,384, inside the blocks | The blocks end there |
| The same, by reading | | A concurrent fork inherits the listener of a port check until its `exec`. Two tests also chose ports by closing a listener, one of them from only 1,000 | The check binds without listening, and those tests reserve a block |
| `node 1 is named as lost, but is running` after `Pause` | 3 of about 45 runs of the package | `SIGSTOP` goes to one thread. The others run on until that one gets a core | `Pause` waits for the stop with `waitid` |
| `only the loop may complete its write` | 1 of 29 | The fixture's first ticket is durable before its write releases the writer | The fixture waits for the writer |
| An imported idempotency record's expiry differs | 7 of about 45 | Retention time falls behind by rounding | The test allows a later expiry, and never an earlier one |
| A scan finds no empty page among deleted records | 11 of 11 | Idle shards had begun to reclaim deleted records within seconds | The test holds the flushes |
| The metrics count fewer confirmations than reads | At least 6 runs | A scan whose round had ended first skipped that stage | The stage is counted with a duration of 0 |
| A load or a large put is refused as `throttled` | Once on a shared disk, and twice at 1,500 IOPS | The real disk stalled under a majority of the nodes | The load repeats such an increment only if a majority has logged a stall. The put is repeated |
| `status --check` finds a shard without a leader after a repair | Once at 1,500 IOPS | Probably a leadership transfer that outlasted both polls | The test waits for the check |
| The simulated follower needs no snapshot with a log tail | 2 of 8 runs of the package, and then 0 of 24 | Filling the shard could leave the other follower behind too, and then no write committed | The tests wait for both followers |
| A simulated write beside snapshots takes 100 to 106 ms | 7 of 480 | The test's own large puts still throttled the replicas, 8 s before the first snapshot | The probes start after that. Runs with a write above 50 ms fell from 12 of 20 to 0 of 20 |
| `test/limits` gets timeouts and `shard_backlog` | 3 of 3 beside three other packages on 8 cores, 0 of 5 beside one | See below | Those requests are repeated |

`test/limits` required that each of 2,000 concurrent requests of 1 MB succeeds at its first attempt. A forwarded request has 5 s, so that asserted a duration. A node that is short of CPU also hands over its
leaderships, and the limiter takes its queue for an overload. A request now gets five attempts, but only after one of those errors. A refusal for memory or by a fixed limit still fails the test, and the bound
on memory is unchanged. The highest peak was 714 of 768 MiB.

With the retries, one further run beside three packages still failed, on a timeout with another message. That message is now among those errors, and no run has followed under load.

A simulated leader that is paused half of the time once kept its shards for longer than 3 s, in about 50 runs of the package. A simulated pause shows only in the pings, of which half miss it, so the time
until detection is random: 1.6 to 2.9 s in about 100 runs. More variation in the length of a sample did not change that distribution in 300 runs. A second ping at a random time of each sample did: in 640 runs each, the 99th
percentile until the handover fell from 2.6 to 2.4 s, and the longest from 3.02 to 2.62 s.

**Wrong guess:** that the detection of mutations is a matter of chance. The first test of each of 79 mutations was run up to eight times, and none passed once.

## Review of earlier edits

| Edit | Finding | Correction |
|---|---|---|
| One window with few arrivals ends an overload | The rule ignored random variation, so one empty window ended the limit of a small flow that was still overloaded. The released test lowered the load to half the capacity, and the new one to 15% | The rule allows for two standard deviations below 75% of the capacity. Both cases are tests |
| A returned node must vote, not lead | Nodes 1 and 6 share a zone, so the written key's shard did not always include the returned node | The test writes to a shard in which it votes |
| Repeated stalls may transfer leaderships | Elections were excluded as before, but any number of transfers passed | At most two per shard |
| The overload scenario counts its first 2 s separately | Goodput and the latency of refusals had no target in those seconds | They have the released targets of 80% and 250 ms. These were not measured |

## A mutation that only some schedules detected

`add_ignores_unadopted_store` went undetected after unrelated commits had changed the schedules. Its test needed the controller's adoption to follow the command's first poll, which nothing ensured.
The test now cuts the node off from the other nodes for 2 s after `node add`. It detects the mutation with 20 of 20 schedules, and passes 100 without it.

## One sample of the free space

`TestFullDisks_KeepTheReserveFromNewReplicas` failed with 1 of 80 schedules. It sampled the free space once, while the node still held the obsolete tables of its rewrites, which the reserve is for.
I had guessed that a refused snapshot took the space, which an independent check by a model disproved.
A trace of that schedule had 685,808 free bytes for 730 ms, and then at least 904,137 for 24 s, against a limit of 712,704. The test now samples for 10 s, and requires the same space in four fifths of it.
Both versions detect `new_replicas_take_the_reserve` with the same 16 of 20 schedules.

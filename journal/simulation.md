---
kind: decision
area: testing
status: current
---
# Simulation

SIGKILL keeps the page cache, so tests on real processes say nothing about where the syncs are. They also cover few interleavings per minute. The
simulation (`internal/testkit/sim`) runs production nodes, controllers and clients on an in-memory disk and network, in one `testing/synctest` bubble.
[simulation-findings.md](simulation-findings.md) lists the bugs that it found, and [simulation-seeds.md](simulation-seeds.md) covers exact replay, which came later.

## Decisions

**A synctest bubble, not a deterministic scheduler.** Full determinism would need Pebble, gRPC and the Raft library to run on our own scheduler and random
sources. A bubble runs them unchanged. The price is that a seed fixes the inputs and not the interleaving. Three runs each of seeds 1 to 3 on one thread had the
same fault kinds and durations every time. Seed 2 hit other nodes, because half of the faults aim at a current leader. Operation counts varied by up to 7%. So a
failure prints its logs and history, and each bug became a scripted test that fails without its fix.

**Our own disk, not Pebble's `MemFS`.** The log store needs direct writes, and the tests need a capacity, failed syncs that lose their pages, and a process
crash that leaves data cached but unsynced. `simdisk` keeps the old contents of dirty sectors only, and clones by copy on write.

**A crashed process runs on, on a copy of the disk.** Goroutines cannot be killed. Failing all its I/O would test error paths that a real crash never runs, and
a retry loop would stop simulated time. So the process loses the network, the next one gets a clone of the disk, and the old one shuts down unobserved.

**Disk operations take simulated time.** Without that, no crash falls between a write and its sync. The first version delayed only syncs of the log and of
sstables, because I expected Pebble's mutexes to stop simulated time elsewhere. That guess was mostly wrong: the only exception needed is table reads outside
iterators, which Pebble can make under its mutex during an excise. The harness recognizes those by the call stack, which costs 8% of the CPU.

**Histories stay cheap by construction.** Porcupine is exponential in concurrent calls, and an unknown write is concurrent with all later ones. Four workers
share a partition key, which is replaced after 120 calls or 3 unknown writes. The model is deterministic: a version that no response has revealed is bound at its
first observation. No check has timed out.

**Damage stays within the promises.** Wiped, corrupted and rolled-back stores and removed replicas together stay below half of a shard's replicas, until the
cluster has been seen healthy. A rollback overlaps no other fault. Any other node that reports damage or changes its store fails the run. That check caught
missing syncs more often than the history did: repair hides a lost write on a minority.

## Can the checks fail?

Nearly everything passed at the first run, so I injected bugs with `go test -overlay`, and ran 30 or 60 seeds and the scripted scenarios on each.

| Injected bug | Seeds that failed | Caught by | A scenario fails |
|---|---|---|---|
| Acknowledge before the sync | 5 of 30 | linearizability, false damage | yes |
| No log sync | 18 of 30 | false damage | yes |
| No directory sync for a new segment | 19 of 30 | false damage | yes |
| Flushed index ahead of its data | 10 of 30 | replica checksums, false damage | yes |
| Truncation past the flushed index | 0 of 60 | | yes: held flush |
| No session deduplication | 30 of 30 | linearizability, sums, retries | yes |
| Sessions not flushed | 10 of 30 | retries, linearizability | yes |
| Read without leadership confirmation | 1 of 60 | linearizability | yes: two of five |
| Follower read before its read index | 30 of 30 | linearizability | yes |
| Reads before catching up | 0 of 60 | | yes |
| No comparison of log positions | 0 of 60 | | yes: old disk |
| Shard time from the leader's clock | 3 of 30 | expiry, progress | yes |
| Table read used after a later flush | 4 of 60 | linearizability, sums | yes, added for it |
| Snapshot installed during a flush | 0 of 60 | | yes, added for it |
| Vote not stored | 0 of 60 | | yes, added for it |
| Flush without waiting for the log's sync | 0 of 60 | | no |

Random schedules alone missed six of the sixteen, so a count of passing seeds proves less than it suggests. A client that reads from every node and keeps the oldest
answer moved the unconfirmed read only from 0 of 30 to 1 of 60: a cut-off leader notices as soon as its followers do. The last row is probably harmless, because recovery resets a log that is behind the tables.

Two scenarios were wrong at first. The full-disk test expected an error, but the node freed log segments and carried on; now another writer takes every freed
byte. The snapshot test saw 100 to 109 ms in 7 of 30 seeds, at the follower's crash and not during a transfer: its 32 KiB values exceeded a 64 KiB memtable budget.
With a budget that fits them, and the same limit, 30 of 30 passed. That correction was itself wrong: see the next section.

## Review of corrected tests

A separate review, by a model that wrote none of these changes, read the edits to existing fault tests up to `b501968`.

| Correction | Verdict | Action |
|---|---|---|
| Full disk stays full (`53ff6bf`) | Stricter. The limits are the same, and the interceptor outlives the crash, so the restart still has no free byte | None |
| Snapshot test's larger budgets (`53ff6bf`) | **Weaker: it hid a defect.** A throttled follower dropped appends, and the leader repeated them only after two ticks | The test runs with both sets of budgets |
| One crash point in 16 by default (`7aa25d9`, `44a7f4c`) | Weaker, because CI never ran the rest | CI runs all. 1,510 of 1,510 passed, in 128 s on two cores |
| The second crash after a crash point is always a clean power loss (`44a7f4c`) | Stricter after a process crash, weaker for torn writes | The torn mode tears again |
| Two counters left the random set's coverage check (`7aa25d9`) | As strict: the held-flush and drain scenarios assert them | None |
| The engine's bit-flip test does lookups first (`4e20f4e`) | Stricter for lookups, but the scan no longer ran once a lookup failed | Each flip is also read by a scan alone |
| The ignored-condition test has one request in flight (`876613a`) | Weaker: no concurrency | It also runs with 512, and must fail verification |
| A request behind 5,000 others ends as not applied (`858fe5e`) | Correct for the client's new window, but a sent request was no longer tested | It also runs behind 4,095, and must end as unknown |
| The log's reuse test waits for the maintainer (`48c82f4`); the engine's crash modes share one run (`d0a35d3`) | As strict | None |

With its original budgets the snapshot test fails seeds 1 to 30 seven times (101 to 108 ms against 100) at the parent of `e6fc2be`, which made followers
report throttling ([throttling.md](throttling.md)). At `769d63d`, with the same limit, it fails none. The test had been right.

A second review, by a model that wrote none of them, read the later edits to tests and to `internal/testkit/sim`, `internal/chaos` and `internal/testkit/history`: `1578bf6`, and all
from `b172a6c` to `c14a142` except its own. None made a fault test weaker.

| Edit | Verdict |
|---|---|
| Shared sleep and polling functions (`1578bf6`) | As strict. The timeout is still one minute, and the API tests poll every 10 ms instead of 20 |
| New tests (`35778aa`, `e9b99eb`, `0a68f45`, `ee44192`) | Additions only. Each fails on code from before its fix |
| New tests (`ff9701b`, `bdbe0c6`) | Additions only. Read, but not run against older code |
| The load generator's tests send without a pause, three run in parallel, and their store copies each request (`764baee`) | Timing changed, but request counts, injected faults and assertions did not. These tests no longer use the default send interval |

The reviewer's own `3e22589` changed two existing import tests. The test of resumption under load imports version 1,000,000,000 instead
of 1 ([why](import-export.md#versions-of-absent-keys)), and the comparison of two exports omits the new `version_counter` line.

A third review, by another model that wrote none of them, read every edit to an existing test from `9714680` to `60a7f44`, those two included. None made a check of the product weaker.
`test/mutation` detected all 12 bugs at `41d3d63`.

| Edit | Verdict |
|---|---|
| The two import tests (`3e22589`) | As strict. The first still compares every line under the same load and fault, and a new test covers the counter |
| The client's window is 8,192 instead of 4,096 | As strict: both sides of the new boundary are tested |
| The replica tests start queued tasks, and their host ignores a load of entries instead of panicking | Same assertions. They use the steady follower's path by default |
| The engine's tests keep a base level factor of 32, and its model test uses 8, with or without rewrites | As strict. Only the merger's tests and the simulation use a factor near the new default of 2 |
| The load generator's tests (`764baee`) | As in the second review |
| A mutation follows the parallel flush, and one is new | Stricter |
| A candidate holds one, two or three probes (`60a7f44`) | Stricter: the first case is the old test |

A fourth review, by another model, read the [narrowed stall](simulation-findings.md#flush-lag) of the flush lag test at `3cbcd3b`. The first version was never committed, so it is known only from that description.

- **As strict for the flush lag.** It runs the checks of the random schedules. An instrumented build reached both levels of the lag in 11 of seeds 1 to 12. Seeds 1 to 480 passed.
- **Narrower in its faults.** Table reads and starts are no longer stalled. That is justified: the failure that was described is the documented limit of promise 6. It was not reproduced, and the stop of simulated time after it remains untraced.
- **Two gaps.** The test does not assert that the lag was reached, and seed 4 passes without it. A node has one disk interceptor, so a stall and a disk fault of the schedule replace each other.

## Cost

A seed takes about 1.5 s of CPU for 15 to 25 simulated seconds and 2,800 checked operations (shared machine; the profile is flat). The package takes 54 s on two
cores, and 187 s on eight under the race detector. By default it tests one crash point in 16. All of them are about 490 for each crash mode: bootstrap 158,
recovery 41, snapshot installation 17, replica removal 37, store erasure and rebuild 241.

## Not covered

- CPU takes no simulated time. Latency limits show blocking and timeouts, not contention, and memory is not measured.
- A pause stops a node's I/O, but its timers run. Only real processes test SIGSTOP.
- TLS, HTTP, backup and restore, and adding or removing a node.
- A torn sector holds old or new data, never garbage, and a sync never reports a false success.
- A flipped bit in the last log frame looks like a torn write. Only a peer that has stored that frame's position detects it.

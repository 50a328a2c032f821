---
kind: decision
area: consensus
status: current
---
# Followers that append without the Raft library

## Problem

45 nodes on one host saturated at 1.5 to 1.7 times Dragonboat, and the target is 2. The profile was flat, so the question was what
a step costs, not which one. A pointer chase on the test machine takes 5 ns in 256 KiB, **183 ns in 4 MiB** and 290 to 500 ns in
512 MiB: other tenants leave nothing of the L3 cache. A node has 167 replicas and shares its core, so each message finds its
replica cold, and costs its cache misses. The library's `Step`, `Ready` and their allocations touch the most lines, on four of
five replicas, to decide nothing.

## Options

| Option | Result |
|---|---|
| A Raft implementation without allocations | Not built: it gives up a proven library for about 20% |
| Keep the library's instance, and correct its fields | Impossible without `unsafe`: its unstable offset and commit index are private |
| **Append directly, drop the instance, and rebuild it from the log when anything else arrives** | Chosen |

The direct path has one condition: the current leader's message follows the last entry, in index and term. Conflicts, votes,
terms and all of the leader's work stay in the library. A rebuilt instance is what a restart creates, plus one heartbeat whose
response is discarded, so that it knows its leader and refuses disruptive votes. `write-path-cpu.md` had rejected this as a second
implementation of log matching. It is only the test that no matching is needed.

A property test runs two groups, with and without the direct path, through losses, elections and restarts, and requires equal logs,
states and messages. The mutation `append_without_log_matching` checks the condition.

## Measurements

By itself, in profiles of two runs: handling frames fell from 22 to 16.5 µs per write, about a tenth of the total.

Together with the task quota and the session change (`overload.md`), the client's doubled window and its dense request table, in
three alternating runs on 45 nodes with 1 million accounts:

| Commit | Writes/s | CPU per write, µs | p99, ms | vCPU wait, s |
|---|---|---|---|---|
| `3f35390` | 375,000, 489,000, 471,000 | 54, 43, 45 | 5,374, 4,489, 4,194 | 65, 1, 4 |
| `641918f` | 581,000, 634,000, 622,000 | 38, 35, 35 | 391, 610, 832 | 13, 1, 2 |

The window alone, 4,096 against 8,000 requests per shard, gave 396, 314, 268 against 411, 328, 324 thousand on a busy host. It
explains the saturation that was lost when it was introduced: a closed loop cannot exceed the window divided by the hottest shard's
latency and share.

## The bug that it caused

The worker updated a replica's memtable usage after a `Ready`. A steady follower has none, so its usage was up to 5 s late, and so
were its flushes and its throttling. No test failed. The independent review found it, and `TestSteadyFollower_FlushesAtItsMemtableBudget`
now covers it. The runs above have this bug, which may flatter them slightly.

## Prefetching: no gain

If misses are the cost, overlapping them should help. `fec84d1` loads the replicas of 32 messages in a short loop, then the memtable
slots of their next entries, and the same for tasks. Handling frames took 5.72 cores before and 5.79 after, at 372,000 and 361,000
writes/s (one run each). `findEntry` fell from 4.0 to 2.4%, and the new loops and the second decoding took that. Go has no prefetch
instruction, and a plain load still has to retire. Removed in `b26c1b7`.

# Failover in 400 ms

## Problem

One node leads all 167 shards of a copyset, so the slowest of 167 elections decides what a client sees. The targets for the longest write
are 400 ms after a silent fault, 100 ms after a kill and 20 ms in a planned change. A host can stall a process for 300 ms, which must cause
no election. That leaves 100 ms between the longest harmless silence and the first reply of the new leader.

`TestFailover_DelaysNoWriteBeyondTheLimitOfItsFault` measures this in virtual time, with 12 shards, a write every 5 ms on each, and syncs
and network delays of up to 1 ms. Before the change, in five faults each:

| Fault | Longest write, ms | Where the time went |
|---|---|---|
| Pause, partition | 436 to 598 | Silence was counted in ticks of 100 ms, which took 400 to 500 ms. A lost first round of pre-votes added 100 to 200 ms |
| Kill | 38 to 140 | The lost first round |
| Kill of the leader and its successor | 37 to 200 | The third node counted the successor as live, and waited for its turn |
| Partition from the peers only | 519 to 701 | The old leader kept the writes, and answered the client's pings |

A first round was lost in two ways. The successor is often a lazy follower, whose log is up to 4 ms behind in some shards. And a voter
that had not noticed the failure yet dropped the request.

## Changes

The third column has the longest write of 20 faults with only that change removed. With all changes it is 362 ms after a partition, 41 ms
after a kill and 8.5 ms in a graceful restart.

| Change | Cost | Without it |
|---|---|---|
| Silence has an exact deadline, 330 ms after the last frame. The time by which the ticker wakes late is not counted | A store per frame, under a lock that was already held | At least 400 ms |
| A voter keeps a pre-vote request until it has lost the leader itself, and answers it then | 32 bytes per replica | 458 ms; 7 of 20 over the limit |
| A successor that is rejected for its log asks the voter with the longest log to campaign | One message, and a later transfer | 479 ms, 6 of 20 over the limit; 120 ms after a kill |
| A leader that is connected to no majority steps down at once | Its pending writes end as unknown about a second earlier | 526 ms in a partition from the peers (5 faults) |
| The client goes on probing when a silent node sends again | | 517 ms when the leader can send but not receive |
| A follower's redirect names the candidate that has its vote | | 38 ms in a graceful restart |
| The client probes at every sweep for the first 500 ms | About three more probes per shard | 370 ms |

Voters used to grant a pre-vote after half the timeout, so that the first round would not be lost. One follower with a broken link and a stall of
200 ms then made an election, which `TestStall_OfAProcessOrADiskCausesNoElection` showed. With the kept request, each voter of the majority
waits for its whole timeout, and no time is lost.

The deadline counts from the last frame. Under load that is at most 4 ms before a stall, but on an idle link up to 100 ms, so an idle leader
tolerates only 230 ms. An election of idle shards delays nothing, and heartbeats are most of an idle node's CPU time, so their interval stays.

## Real processes

The simulation gives CPU work no time, and 5 nodes with 167 shards at 27,800 writes/s took 420 to 500 ms. All runs had 8 cores of a busy host.
Timestamps showed the connections closing at 330 ms and every leader ready at about 355 ms, but the last shard moved only at 420 to 490 ms. Each shard
that found its leader sent its whole backlog, 10,000 writes in all. The next shard's probe, and then its oldest write, queued behind those.

The client now moves on a hint while its leader is unusable, within the bound that hints in refusals already had. It also replays each backlog
at a multiple of the rate of its arrival, so that the oldest writes of all shards come first. Pacing with the probes kept gave 369 to 442 ms in four
pauses, and 373 to 413 ms with the hints. These are the longest writes of six partitions each, with the hints, in two alternating rounds:

| Replay speed | First round, ms | Second round, ms |
|---|---|---|
| Unlimited | 457 to 495 | 393 to 437 |
| 3 | 389 to 514 | 369 to 393 |
| 2, chosen | 367 to 428 | 373 to 388 |

`docs/failures.md` has the final figures. Three things remain:

- **A kill is noticed only after 55 to 100 ms,** because Linux closes a process's sockets after it has released the address space. In a test program the
  time from SIGKILL to the end of the stream was 1 to 2 ms, 60 to 93 ms with an AIO context, and 65 to 77 ms with 500 MB of memory instead. The two add up. The rest of
  the failover takes about 50 ms. See [separate machines](#separate-machines).
- **A graceful restart takes 25 to 55 ms,** where the longest write without a fault took 17 ms. Spreading the transfers over 400 ms gave 15 to 120 ms against 18 to 58 ms, so it was dropped.
- **`inbound-partition` has outliers.** In a traced run of 30 faults at a load average of 28, the median was 420 ms, seven faults took 0.8 to 1.5 s, and 3,510 writes were
  refused for overload. In most of those that were examined the leader closed its connections late. The likely cause is the fault injector: it discards bytes after they have reached the socket, where
  they count as a sign of life. In one, the new leader sent the client nothing for 400 ms, for an unknown reason. Reading that trace found a race, now fixed, in which
  an answer that overtook the note of its probe made a node count as silent.

## Separate machines

Five machines with 4 vCPUs and a round trip of about 3 ms, at 27,800 writes/s. Without a fault, the longest write of a second was 13 to 55 ms. The times are from the logs, in ms after the fault.

| Step | SIGSTOP, five faults | SIGKILL, three faults |
|---|---|---|
| The followers have lost the leader | 330 to 340 | 51 and 62 with 0.8 GB of memory, 90 with 3.8 GB |
| All 167 shards have a leader | 354 to 364 | 71 to 99 |
| Longest write | 386, 391, 404, 409 and 430 | 140, 148 and 174 |

Both targets are missed. After a pause, the last 30 to 65 ms hold the term's first commit, the client's next sweep and probe, and one commit of about 10 ms behind the backlog. No part besides the detection exceeds 25 ms.
Up to 41 shards went to a voter with a longer log, at no measurable cost. Two graceful restarts had longest writes of 56 and 40 ms.

**These machines stall after a process has freed memory.** For about 10 s after each exit, writes took 100 to 200 ms every 2.2 s, while the leader's loops were idle and the generator was on time. I suspected
the cold cache, the catch-up and the garbage collector. But an unrelated process that freed 2 GB on the leader's machine caused the same series. The probable cause is the guest's report of free pages to its
host, which Linux repeats every 2 s. Figures for kills and restarts on such machines include it.

**The exit of a killed process** is the largest part of its failover, because Linux closes the sockets last. These are the times from SIGKILL to the end of a pipe, in four runs of a test program:

| The process has | ms |
|---|---|
| Nothing | 1 |
| An AIO context | 56 to 88 |
| An `io_uring` | 1 |
| 1 GB in small pages | 199 to 238 |
| 1 GB in huge pages, as the heap is | 9 to 12 |

`io_uring` would therefore save about 60 ms, but it was not built. The wait is also what keeps the data directory locked until a write in progress has ended. As I read the kernel, a ring is released after the exit, so such a write could land
after the next process has recovered the log, unless the ring holds the lock. Its completions also run on the thread that submitted them, which a goroutine may have left. Both need tests with real disks first.

## Other options for a lagging successor

None of these was built.

- **Never make the successor lazy.** It adds a third eager follower, and streams seal their batches independently, so it would still lag in some shards.
- **Let voters send it the missing entries.** It would win every shard at once. But followers drop applied entries from memory, so the election would wait for disk reads.
- **Let every voter campaign, and the longest log win.** With four live voters the two best logs can both get three pre-votes, and split the vote.

## Wrong guesses

- **Sealing the lazy streams when a transfer starts** seemed necessary for 20 ms. The longest write was 6.4 to 8.5 ms with it and 6.0 to 8.1 ms without, so it was removed.
- **Stepping down at once made one fault slower.** A leader that could send but not receive now refused its pending writes at 330 ms. The client took
  that for a recovery, stopped probing, and waited for its 500 ms limit of a slow call.
  Following hints brought that back in 19 of 120 runs, because a follower still named the old leader. Probing now goes on from a call's start, not its last
  attempt, and 320 runs passed.
- **Delegating in every round** can prevent all elections, if the longest log is on a node that reaches only the successor. Only the first round delegates.

## Timing constants

The count leaves out the four constants of the streams, and those that measure a node's load.

| Package | Before | After | Of those, not a multiple of another |
|---|---|---|---|
| `transport` | 9 | 6 | The heartbeat interval, the silence timeout and the response timeout |
| `consensus` | 16 | 6 | The ticks before a retry, and the number of missed audits |
| `node` | 14 | 6 | The idle tick, and the poll for the end of a join |

Four values changed with that: the check of the quorum and the limit of a transfer went from 750 ms to 1 s, the cache for a follower
that catches up from 0.5 to 1 s, and the wait for a throttled node from 5 to 6 s.

---
kind: decision
area: consensus
status: current
---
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

Three things remained, and the [second round](#second-round) has later figures:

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

## Second round

Traced builds logged each election step, probe, late write and slow cycle, on 5 machines at 27,800 writes/s and on 45 at 250,000. The machines had 4 vCPUs, a round trip of 2 to 3 ms and no TLS.
Single machines lost up to 2.6 vCPUs to steal. Each run had a new cluster and a warm-up of under 30 s, so heaps were still growing. A pause or an outage lasted 3 s.

### Causes

The changes were added in this order, and none was measured alone.

| Finding in the trace | Change | Trace afterwards |
|---|---|---|
| A follower without a leader answered probes with no hint, so the client waited for its next sweep. All shards then probed the same replica, and if that was the new leader, behind the backlogs. Finding the leader of 167 shards took 41 ms | The follower holds requests until it has voted, for at most two ticks. Shards probe different replicas, and the first successor takes all backlogs | 2 to 4 ms, unless the election gives shards to several nodes |
| A sweep visits 8 calls at the head and a sixteenth of the list. The hot shard's oldest calls left 105 ms after its leader was known, and took 548 ms | A cursor sends the delayed calls when they are due | 424 to 447 ms |
| The first sweep sent 40 ms of every shard's backlog, and its commit took 50 to 70 ms | Sweeps every 5 ms during a replay | 31 to 60 ms on most leaders |
| A new leader read the log of nearly every shard for its slowest follower, because it had already evicted its first entries | It keeps them for 200 ms | No such reads in the next run |
| Catch-up ran eight reads of the log at once, on four cores | One per worker | 200,000 entries in 320 ms instead of 240 |
| During catch-up both workers stopped for 80 to 310 ms. Stack dumps showed one of them growing the socket's output queue, and the other waiting for its mutex. Each shard has a window of 2 MB, and only the limit of 48 MB bounded their sum | While over 1 MB is queued, a shard that catches up has one append of 8 KB in flight | No such stop in the next run |

The growth was so slow because the first access to a huge page takes 8 ms on these machines, probably while the host backs it.

### Results

The longest write of each fault, in ms. Old is `cd3bed9`, and the runs alternated. On 45 machines the figure is the worst of three generators; the fourth's last reports were lost.

| Fault | 5 machines, old | New | 45 machines, old | New |
|---|---|---|---|---|
| Pause, on 45 machines of a zone | 412, 388, 408 | 408, 380, 392 | 463, 478, 435, 454, 534, 467 | 405, 463, 451, 431, 582, 608 |
| Kill | 140, 129, 152 | 168, 145, 94 | 214, 190, 190 | 367, 159, 219 |
| Graceful stop | 52, 45, 32 | 59, 45, 35 | 84, 94, 323 | 65, 83, 127 |
| Return after a pause | 138, 78, 98 | 81, 45, 51 | 236, 201, 397, 169, 568, 473 | 496, 129, 386, 204, 259, 109 |
| Return after a kill | 502, 127, 86 | 96, 55, 76 | 313, 248, 495 | 647, 133, 282 |
| Return after a graceful stop | 276, 147, 370 | 133, 48, 41 | 216, 360, 231 | 170, 223, 429 |

The first new run on 45 machines was a traced build, in which one leader's machine stalled writes for 1.3 s before any fault. Its 367, 496 and 647 fell in that machine's slow period, and `docs/failures.md` leaves the run out.
**Only the return on five machines is clearly better.** The gains of 10 to 30 ms in the traces are below the variation between faults, and all three targets are missed.

Twenty further pauses, four of each zone, took 388, 395, 396, 410, 415, 416, 419, 429, 431, 436, 444, 447, 456, 471, 495, 503, 511, 565, 566 and 705 ms. Four of them paused the metadata leader.
The 720 reports of a silent peer were exactly those of the paused nodes' peers. In the simulation, 100 seeds gave a median of 349 ms and at most 389 after a silent fault, and 14 and 39 ms after a kill.

At 111,000 writes/s on five machines, a node that had been down for 15 s was ready after 7.4 and 7.9 s, and its return delayed writes by up to 151 and 551 ms. The old commit took 9.3 and over 20 s, with 1,784 and 738 ms.
At that rate without a fault, six alternating runs each had a p50 of 10.4 to 19.5 ms with the changes, 12.4 to 18.0 just before them, and 11.9 to 21.0 with the old commit.
Five machines at 27,800 writes/s had no election in 11 minutes. The target of an hour was not run.

### What remains, and what was not built

- **A silent fault** costs the age of the oldest write in flight (about 15 ms), 330 ms of detection, 15 to 40 ms of election and 30 to 90 ms for the first commits. Only a shorter tolerated stall than 300 ms leaves room for the target on such machines.
- **A kill** still waits 57 to 65 ms for the sockets of a small process. A second process that shares the address space and the lock would take over the release of both, but a node is one process, and a kill of its whole group defeats that.
  A thread with its own descriptor table helps only if it exits last, which nothing guarantees. `io_uring` has the risks that are described above.
- **Populating the heap up to the collector's goal** was tried for the stops during catch-up, whose cause I first took for page faults all over the heap. One run still had 320 ms at a return, and an idle node would hold more memory, so it was dropped.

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

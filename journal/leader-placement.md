---
kind: decision
area: fleet
status: current
---
# Leader placement

## Problem

Leaders were balanced over all nodes, so each copyset ran five replication streams, and a client needed a connection to every node.
Five small batches cost more frames, syncs and wakeups than one large batch. With 45 nodes on one host at 250,000 writes/s, three runs each:

| Leaders per copyset | p50 | p99 |
|---|---|---|
| Five | 13 to 18 ms | 41 to 58 ms |
| One | 7.4 to 8.8 ms | 17 to 22 ms |

One leader does all evaluation and cold reads of its copyset, so it saturates sooner. Neither arrangement suits every load.

## Decision

A copyset has one leader until that node saturates. The controller decides, and publishes `Placement.is_concentrated` with the
preferred leaders. The policy and its constants are in `internal/cluster/planner/leaders.go`.

| Question | Answer | Why |
|---|---|---|
| What is measured? | Whether requests wait for a busy loop or for the readers, or the process uses all its cores | See [the signal](#the-signal) |
| When is it spread? | When its leader has had such a backlog for 1.5 s, and another node's machine has 20% of its CPU idle | A disk stall and the recovery from it are shorter |
| How often are nodes polled? | Every second while one is above 20%, else every 3 s as before | An idle cluster makes no more calls |
| When is it concentrated? | After 2 s below 80% of the leader's capacity, or as a trial after 16 s below 120%. Each reversal within 17 minutes doubles both | A bulk load must not decide the next minutes. A wrong decision costs about 4 s of saturation |
| Which node leads which shard of a spread copyset? | Equal counts at first, and by request rate once a node saturates | See [skew](#skew) |

## Measurements on five nodes

`payments` with 50,000 accounts and 167 shards, under the first policy (a busy share of 90%, and a delay of 15 s), with one worker and `--cpus 2` per node. Each row is one run on a shared host with a
load average of 10 to 20, so the latencies are rough. Every answer was verified, and no request failed.

| Writes/s | Leaders | Utilization of a leader | Of a follower | p50 | p99 |
|---|---|---|---|---|---|
| 20,000 | One | 0.55 to 0.7 | 0.2 | 3.3 ms | 11 ms |
| 20,000 | Five | 0.45 to 0.5 each | | | |
| 40,000 | One | 0.8 to 0.9 | 0.25 | 3.9 ms | 23 ms |
| 60,000 | One, spread after 6 s | 0.8 to 1.0 | 0.25 | 7.2 ms | 131 ms |
| 80,000 | Five | 0.6 to 0.7 each | | 2.5 ms | 16 ms |
| Saturation: 300,000 and 348,000 | Five | 0.8 to 1.0 each | | | |

After a step from 20,000 writes/s to saturation, the spread placement was published within 3.2 s, and all leaders had moved within
4.5 s. One leader had served 138,000 requests/s. After the step back, one node led again within 18 s.

## What the obvious rules got wrong

**The sum of the utilizations does not show whether a load fits one node.** At 20,000 writes/s five leaders add up to 2.4, and one leader
needs 0.6. The sum counts replication and the overhead of small batches five times. With only that rule, a copyset that a bulk load
had spread would stay spread under any real traffic. So the plan also records the request rate at which the leader saturated, and
80% (at first 60%) of that rate fits too. If later requests are more expensive, the leader saturates again and a lower rate is recorded. A copyset
without a recorded rate, as after an upgrade, is concentrated unless one of its nodes is saturated.

**One order of successors is not enough.** The successor loses the election of each shard in which its log is behind, and those shards
stayed with other nodes. In a concentrated copyset a leader therefore yields to every stable voter with a better priority, not only
to the preferred one. The case `lagging successor` of `TestConcentratedCopyset_MovesAllShardsToOneSuccessor` fails without that.

**Leaders cannot wait for moves.** A drain keeps every shard of a copyset pending for as long as its snapshots take. Leaders are
arranged on the published placements, and again whenever a finished move is published.

## The signal

The first signal was the loop's busy share. At 90%, stolen CPU spread all 45 nodes for good, and at 97% five nodes saturated at 628,000 writes/s
instead of 811,000 (`event-loop.md`). A loop batches, so that share says little. Each node now samples itself every 100 ms (`internal/node/saturation.go`).
The figures below are single runs on 8 cores of a busy host, with one worker per node.

| Step | What showed that it was needed |
|---|---|
| The mean wait of traced requests exceeds 3 ms while their loop is 75% busy | Either alone also holds for a stalled disk, or for a normal peak |
| Input accumulates in a socket | `authorize` kept the loop 100% busy and never spread. Its requests are large, and waited in the socket, before any trace starts. Counting reads that use up the loop's quota of 256 KiB failed a test, probably because the receive window is smaller. 64 KiB in one event counts now |
| A sample does not count if the sampling goroutine woke 5 ms late, with spare cores | Meant for a host that is short of CPU, and not enough: 15 nodes at 100,000 writes/s spread one copyset after another, and the p99 rose from about 100 to 500 ms, with 7,620 errors |
| Another node's machine must be 20% idle, from `/proc/stat` | The same cluster at 110,000 writes/s, with 12% idle, kept its three leaders, with a p99 of 250 ms and no error |
| The recorded capacity is the leader's recent peak rate, and there are up to seven trials of one leader | A leader that is slowed for a moment saturates below the rate that it has just served. Tested in the planner's model only |

From an idle cluster of five nodes, the leader reported saturation 2 to 2.7 s after the start of a load, and all leaders had moved after 5 s. The controller's idle poll and
the spacing of the transfers are the rest. After the load fell, one node led again in under 5 s. Three alternating runs of 10 s gave 223,000 to 247,000 writes/s, against
199,000 to 217,000 with the busy share of 97%, and about 110,000 before the spread. That does not isolate the signal: with one worker the old rule spread as early, and the
new build also had other changes. Five nodes with three workers each, where the old rule failed, need more cores than these runs had.

## A machine with spare cores

On 32 cores, 5 nodes at 250,000 writes/s kept one leader, whose three workers were about 80% busy. Its queue never stayed above 3 ms for long enough, but every brief stall took
long to drain: the p99 of each second was 110 to 270 ms, where release 1.0.0 had 15. On a machine that is under 40% busy, a loop above 75% now counts as saturated without a queue.
The leaders then spread, and the p99 was 23 to 60 ms in the next seconds. For the same reason one leader is tried again only if a machine is over 60% busy. Waiting
scans count too: a concentration had halved their rate, and nothing had noticed it.

## Stalls and cold reads

**A stall leaves a backlog that looks like saturation.** At 70% of its capacity a leader needs 1.6 s for the requests of a 700 ms stall. A backlog now does not count during a sync or a pause of over
100 ms, nor for four times as long afterwards. A longer fixed delay would have slowed every necessary spread too. A disk that stalls for over a fifth of the time prevents spreading.

**A request rate is a capacity only for the same requests.** After a restart, cold reads saturated leaders at rates as low as 9,900 per second, and the normal 35,000 never fitted again
(`separate-machines.md`). A node now reports whether its readers were over 75% busy. No rate is recorded then, and the sum of the readers' utilizations decides, which replication does not inflate.
A recorded rate is also obsolete once the spread nodes serve more per unit of utilization, as after a bulk load. That second rule alone would have caught only the lowest rates, because spread leaders cost several times more per request.

On five machines, reading 1.1 million cold accounts spread the leaders. Under 27,800 writes/s one node led again 3.6 to 6.7 s after the spread. Each repetition within 17 minutes
doubled the wait, and the fifth did not end within its run of 77 s, which also had restarts.

## Skew

Equal leader counts leave a hot shard with a fifth of the other shards. When a node of a spread copyset saturates, the controller takes each shard's request rate from its polls,
and moves leaders off the nodes that are well above the mean (`internal/cluster/placement/load.go`). It pins the copyset's leaders, because the count balancer would move them back.
Swapping leaders would need no pin, but cannot leave a hot shard alone on its node.

With one saturated key on five nodes, its shard was alone within 8 s in three of three runs. The p99 of a uniform load beside it was 12.5, 13.3 and 26 ms, against
143, 13.4 and 48 ms without balancing. The host was too busy for more than that tendency.

On five machines, one run had a key at 219,000 writes/s beside 27,800 uniform ones. Its shard was alone after 4 s, in which the others' p99 was 63 to 100 ms. The median of their p99 per second was then 21 ms, against 13 ms before.
That is 1.6 times, and misses the target of 1.5. Most of it is probably the spread itself: spread leaders without a hot key had 18 to 20 ms in another run.

## What the change exposed

- The metadata leader now avoids the data leader, so it is node 2 in a new cluster. In one test its controller therefore outlasted a `recover`. It
  recognized its cached plan by the record's version, which the new metadata group had repeated, and erased the rebuilt nodes again and again.
  It now compares the value too.
- A random fault of one node had always hit some leaders, and now mostly hit none. Every second round of `chaos` therefore includes node 1.

## Not built

- Refusals for overload do not spread a copyset. A hot or throttled shard causes them too, and other leaders do not help it.
- There is nothing between one leader and all. A leader whose network link is full, but not its loop, is not spread.
- A request counts the same whatever it costs. `shard-swaps.md` has the moves between copysets.
- Data beyond memory was not measured. One leader has a fifth of the cache, which shows only as busier readers.

## Spreading sooner

A sudden load met one leader for about 4 s: up to 1 s for the idle monitor, 1.5 s of backlog, up to 3 s for the controller's poll, and up to 1 s of spaced transfers. Now the leader asks the controller for a round, a backlog counts
three times while the machine has spare cores, and the transfers of a spread start together. In the simulation all leaders have moved within half a second of the detection.

**That did not close the gap that it was built for.** These are thousands of reads per second of `read-only` on 5 nodes, in three alternating runs of 4 s after 3 s of warm-up:

| Version | First series | Second series |
|---|---|---|
| Release 1.0.0 | 1,979-2,403 | 2,112-2,287 |
| Before | 1,538-2,166 | |
| Before, with leaders that are always spread | 2,288-2,404 | |
| Now | | 1,686-1,841 |

The samples of one run on a busy host suggest why. The one client's single connection limits the load, so a request waits 30 ms in all but only 1 to 4 ms in the node. The leader's loops stay near the threshold of 75%, and the
backlog keeps draining from the detector. The node is not saturated, and no faster reaction helps. Several connections to one leader, or a signal from the client, would be the next things to try.

In the first series the other workloads that had seemed slower were not, by their medians: `scan` had 164,000 against 160,000 per second, `authorize` 70,000 against 64,000, and plain HTTP 53,000 against 49,000.

## A preferred leader that reaches only its successor

An independent check by a model cut a preferred leader off, and then restored only its link to the new leader. It caught up, got the leadership back, could not win, and so deposed the leader
again and again. The leader judged a target only by its own link to it.

A node now sends `FlagUnfit` while one of its voters follows a leader without being connected to a majority. Leaders of every release obey that flag, in every kind of transfer. The condition needs a leader,
so that a shard which has lost its majority does not block the transfers of other shards. The node keeps what it leads. The flag is per node, so it also gets no other shard meanwhile.
Ignoring the transfer at its target was rejected on paper: the leader would hold all requests for a second at each attempt.

In `TestPreferredLeader_ThatReachesOnlyItsSuccessorGetsNoTransfer` the term rose from 4 to 15 in 8 s, and now stays.

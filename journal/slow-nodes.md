---
kind: decision
area: consensus
status: current
---
# Slow nodes

## Problem

With 40 ms of delay on one of 45 machines, the cluster's p99 rose from 35 to 92 ms. The node kept its leaderships, and `status` said healthy. A
slow follower costs nothing, because a majority does not need it. A slow leader delays its whole copyset.

## Decision

Each node judges itself. Under load it pings its peers about every 100 ms, and each ping carries its mean scheduling delay, sync time, read time and
round trip over the last five samples. An outlier sets the flag that a stalled log already sets, so the handover, the choice of one successor and the return
needed no new code. The policy is in `internal/node/slowness.go`.

| Question | Answer | Why |
|---|---|---|
| Who decides? | The node | The controller polls every 1 to 3 s, spaces transfers over another second, and may run on the slow node. That was not built |
| What is an outlier? | Above twice the median of the peers' peaks, plus 5 ms | Nodes that share a disk or a host are slow together, and then nothing moves |
| Whose round trip is it? | A node's value omits its slowest quarter of links | Both ends of a link see the delay, but only the slow node sees it on all links |
| For how long? | 1.5 s in a bucket that leaks at a quarter of the rate | One stall adds at most about 1 s. A fault that is present over a fifth of the time adds up |
| When does it lead again? | After 10 s, doubled by each relapse | A follower does no cold reads, so it can look normal while it is not |
| How many can be slow? | Fewer than half of a node and its peers | Otherwise a cause that follows the leadership would leave no successor |
| What does an idle cluster pay? | One timer per second and node, and no message | Pings start with requests |

## Measurements

Five real processes with 167 shards at 10,000 writes/s, on 8 cores of a busy host, one run each. Node 1 led all shards. A proxy in front of the peer ports added the delay,
and imitated loss by holding 1% of the reads for 200 ms, because the kernel had no `netem`. No request failed.

| Fault of node 1 | Led nothing after | Write p99 per second, ms: before | Until the handover | After it | Reason in `status` |
|---|---|---|---|---|---|
| 40 ms of delay each way | 1.9 s | 8 to 14 | 145 | 4 to 7 | Round trip |
| Loss | 1.9 s | 6 to 8 | 189 | 8 to 34 | Round trip |
| 20 ms more per sync | 1.9 s | 7 to 13 | 25 | 3 to 10 | Sync time |
| Paused for 100 of each 200 ms | 1.9 s | 2 to 19 | 110 | 2 to 22 | Scheduling delay |

With pauses of 1 s the other nodes held an election, the node counted as slow after 5 s, and it led nothing for the remaining 15 s of the fault. Stalls of 400 ms on
all disks, six times in 5 s, moved nothing. Neither did 40 s at 30,000 writes/s on 45 nodes that shared those cores and one disk.

## Separate machines

Five machines with 4 vCPUs, 167 shards and 27,800 writes/s, one run each unless stated. Without a fault the p99 of single seconds was 12 to 30 ms, so these runs cannot resolve a
factor of 1.2. No request failed, and `status` named the node and the reason.

| Fault of the leader | Slow after | p99 per second until the handover, ms | After it | Reason |
|---|---|---|---|---|
| 2% packet loss | Never | 15 to 25, and one second at 47 | | |
| 300 disk operations per second: syncs of 20 ms | 3.9 s, including the disk's burst allowance | 14 to 32 | 14 to 37 | Sync time |
| Paused for 50 of each 100 ms, two runs | 1.5 and 1.7 s | 67 to 83 | 9 to 25 | Scheduling delay |
| A real-time process takes 15 of each 30 ms on every core, at first | Never | 32 to 111 | | |
| The same with a margin of 1 ms | 2.7 s in a spread copyset, and not within 8 s in a concentrated one | 33 to 70 | 18 to 22 | Scheduling delay |
| The same with four wakeups per sample, three runs | 1.8 to 1.9 s | 54 to 154 | 11 to 36 | Scheduling delay |
| 16 busy processes on the 4 cores, two runs | 1.8 and 2.0 s, but all shards had moved only after 3.4 to 4 s | Up to 2,000 | 12 to 27 | Scheduling delay |

Half of the CPU time in slices of 15 ms delays a wakeup by a mean of only 4 ms. One wakeup per sample gave means between 0.4 and 12 ms.

**Both changes (`a8839fd`) were removed again.** With six nodes on three cores under scans, the margin of 1 ms made one leader after another slow, at 2.7 to 4.6 ms. Requiring peers
with spare cores too (`102cbe7`) still left 11 warnings in three minutes. A wakeup delay of that size does not separate a fault from load. The kernel's steal time and run queue delay might, and were not tried.

With a fifth of its CPU time the node builds up two seconds of backlog, which it must read before it has redirected everything. That misses the 3 s. I guessed that transfers
were abandoned after 200 ms and then waited for a second. Keeping them while the leader's own commits were pending changed nothing, so it was removed.

## Stalls that all nodes share

One five-minute run on one host had 337 leader changes, while the shared disk had episodes of syncs of 100 to 700 ms. That is one handover and its return. The run did not show which
of three paths caused it, and `TestSharedDiskStalls_MoveAndSpreadNoLeader` failed without these changes:

| Path | Change |
|---|---|
| A sync of over 500 ms handed over at once, to any follower whose own sync had ended a little earlier | The sync must also be twice as long as the peers' recent ones. A report's age counts as a possible stall, because a loop that is blocked in a write reads no report |
| A node compared its mean with its peers' latest means, which lack a sync in progress and may predate the episode | Peers report their peaks of the last 1.5 to 3 s, with a sync in progress |
| The backlog after a stall counted as saturation | See `leader-placement.md` |

Cold caches made nodes slow too: the read time included the wait for a reader, which grows with the misses. It is now the readers' busy time per lookup.

## What went wrong

**A saturated leader looked slow.** I expected the wait for its loop to be the only delay that a node causes itself, and added that to the limit. Under `services`
at saturation, the leader's round trip was 300 ms against 5 ms, probably because its pings waited behind its own batches. Round trips and syncs now do not count while the node has
a backlog, nor round trips while it sends over 100 MB/s.

## Limits

- In a concentrated copyset only the leader reads tables, so there is nothing to compare with. Slow reads first fill the readers, which spreads the copyset. That chain has only unit tests.
- A loss of half of the CPU time in slices of 15 ms stays within the margin.
- Loss or delay between a node and its clients alone is not measured.

---
kind: decision
area: monitoring
status: current
---
# One health model for `status` and the status page

## Problem

`status` and the page each derived a verdict from `cluster.Status`, and the page's omitted disk space: it showed "All shards healthy" while
full disks refused every write. An independent check by a model, in a browser, failed five of eight on-call jobs. The page named shard states
("65 leaderless shards") where an operator asks whether writes work, which node to look at, and whether another may be stopped.

## The model

`Status.AssessHealth` yields a severity, a headline and a list of problems, and `Healthy` follows from the severity. Both outputs only print them.
Only shard states make it critical, so a new kind of problem cannot turn the page red while writes work. Adding the missing case to the page's
own verdict was rejected: the next case would be missed in the same way.

The survivable failures are those of the weakest shard. Counting by copyset would allow more, but only for a lucky choice of nodes.

Two wrong guesses about the cause that a headline names:

- "Every node with a problem is at fault." With three of five killed, the other two report that they reach no leader. A node none of whose
  shards has a running majority now only "waits for other nodes".
- "A shard with a confirmed leader takes writes." If the disks of a majority stall, the leader stays. That is the state `stalled`.

## Elections

A poll during a restart often finds no leader, which showed in red in 2 of 5 tries.

| Option | Result |
|---|---|
| Amber whenever a majority of the voters answers | A partition between the peer addresses stays amber forever |
| Each replica reports how long it has had no leader | Needs state in `consensus`, and the previous release reports none during an upgrade |
| The observer polls again, up to four times in 3.75 s, while a majority could elect one | Chosen. `status` and the page share it. A lost majority is red at the first poll |

In 10 restarts of the leader of 64 shards under load, five of them by `SIGKILL`, the page went amber and then green, and never red. Once it named,
for one refresh, another node whose voters had not yet heard of the new leader.

## A paused serving node

The script waited 20 s for a response, because a poll with another paused node takes 3 s or more. The server now answers within 1 s, with the previous
page if the poll continues, so the script can warn after 3 s. With a refresh every 1.5 s, the warning took 3.4 to 4.5 s in five pauses, against 23 s.
Polling all the time was rejected: 45 nodes would poll each other for a page that nobody views.

The script copies changes into the existing elements. Replacing `main` had reset the scroll position of each table, and the selection.

## Cost

45 nodes and 1,500 shards on one busy host, CPU of the serving node over about 10 s, two runs each:

| Viewers | Cores |
|---|---|
| 0 | 0.018, 0.020 |
| 1 | 0.061, 0.067 |
| 10 | 0.072, 0.077 |

The page has 140 KB, and 7.3 KB with gzip. It is rendered and compressed once per poll.

## Time left

Replicas finish in batches, so over the 1 s that `status` samples, their count can overstate the rate several times. Received bytes are smooth,
but omit the fixed cost of a replica, and the size of a missing one is only estimated by the mean. The estimate takes the slower rate. In a rebuild of
32 MiB at 1 MiB/s, the estimate after the first replica was 49 s. Its accuracy at larger sizes was not measured.

## The MTU after a pause

A node counted each peer connection that ended after its handshake, and took three per peer for lost large packets. During a pause, the kernel queues the
connections that the peers open and abandon, and the node completes their handshakes when it resumes. So it reported a wrong MTU, and led nothing for 10 s
(2 of 2 pauses of 9 s). Rewording the message would have kept that probation. Only a connection that has carried a frame counts now. With a wrong MTU,
the first frame is a small heartbeat, and arrives.

## Tests

`test/monitoring` compares the headline in Chromium with `status` under each fault, once on an ext4 file system of 256 MiB that writes fill. Its first run
found that gRPC reports a paused node as "use of closed network connection", which had been described as an exit. That a restart never shows red
depends on time, so `TestSampler_IsNeverCriticalWhileALeaderRestarts` checks it in the simulation.

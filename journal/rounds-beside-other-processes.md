---
kind: bug
area: performance
status: current
---
# Other processes made a lightly loaded node work in rounds

Found by an independent check by a model.

## Symptom

Five nodes with a round trip of 2 ms shared 8 cores with processes of the idle scheduling class. They served `uniform` at 20,000 writes/s with about 0.3 cores each, and their commits took half as long again as before [rounds](rounds.md).
That breaks promise 7. Linearizable reads took as long as the writes.

| Three alternating runs of 3 s, on a busy host | p50 of writes, ms | Syncs/s of all nodes |
|---|---|---|
| Before rounds | 6.6, 6.8, 5.1 | 2,500 to 3,400 |
| Rounds by the machine's utilization | 10.2, 9.8, 8.7 | 1,100 |
| **Rounds by the node's own** | 6.0, 5.3, 5.4 | 4,300 to 4,800 |

## Cause

The length of a round followed the utilization of the machine, which counts every process at any priority. Rounds save only the node's own CPU time, so such a node paid for the longest round and gained nothing.

## Fix

The length follows the lower of that utilization and the node's own, which is that of its process, its busiest loop or its readers. `TestPublishRoundInterval_IgnoresTheCPUTimeOfOtherProcesses` fails without it.
A node that is busy with its own requests keeps its rounds, shortened by the share of other processes and of stolen time. That was not measured on separate machines.

The random simulation had only a few hundred rounds per seed, because its network is too fast for them. `TestRounds_KeepPromisesUnderAFaultSchedule` has 5,000 to 20,000.

## What remains

A commit waits for about one round in all, half at the leader and half at the follower. That pays only if the saved CPU time shortens other waits by more, as it did on machines at 75%.
With a reported utilization of 50%, and so rounds of 2 ms, it did not:

| p50 of writes, ms, in three alternating runs | Rounds | No rounds |
|---|---|---|
| `uniform` at 20,000 writes/s | 6.8, 6.4, 7.4 | 5.5, 5.1, 5.3 |
| `services` at 27,800 writes/s from 1,000 TLS clients | 10.6, 9.2, 12.2 | 6.9, 9.3, 7.4 |

On 45 machines they did not pay either, so they were [removed](rounds.md#why-they-were-removed), with the tests named here.

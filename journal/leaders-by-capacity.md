---
kind: decision
area: fleet
status: current
supersedes: [leader-placement.md]
---
# Leaders are divided by measured capacity, and no arrangement is tried

## Problem

On [45 machines](where-the-time-goes.md) the slowest one set the pace, with a quarter of all cores idle. One that lost 1.0 to 1.75 of 4 vCPUs to its host raised a copyset's p99 from 14-29 to 50-260 ms.
The controller also kept concentrating loads that one machine cannot lead, and swapped shards during a bulk load.

| Cause | Change |
|---|---|
| Shares were equal, or equal by request rate | They follow each node's capacity |
| A rate that had saturated a leader with ten clients counted as its capacity for 2,000, and no rate at all as room | On separate machines, the summed CPU of the leaders must fit too, for 17 minutes |
| Steal and tunnels made separate machines look shared, so their transactions were concentrated | A node reports a hash of its boot ID, host name and cores |
| Refused and waiting requests were no load | Any such node prevents every concentration |
| A closed loop saturated the copysets one after another | Two spreads within 10 s spread all busy copysets |
| A copyset that served little because it was overloaded looked cold | A swap goes only from an overloaded copyset to one that has not been |

## The rule

A node's capacity is its request rate, plus half of an equal share for its work as a follower, over its utilization. Leaders move until the shares are in that proportion,
but only once a node has been lagging or underused for long enough. [The manual](../docs/internals/controller.md#shares-of-a-spread-copyset) has the thresholds.

| Question | Answer | Why |
|---|---|---|
| Which latency? | The geometric mean of the traces | A few requests that wait for a lock would move an arithmetic mean. That was reasoned, not measured |
| What is noise? | A cumulative sum of the logarithm of the ratio, bounded per sample | With two samples sufficing, pauses in the model moved 373 to 567 of 495 leaders in 20 minutes. With four, none |
| How does a node without leaders show that it is still slow? | By the stolen share of its busy time, cubed | On five machines, two nodes with 0.7 stolen vCPUs raised the p99 from 30 to 45 ms, and one with 0.5 did not. The square left the former at the threshold |
| How large is a step? | Small for a queue, growing with each repetition. Large for a high latency without a queue, or over 250 ms | A closed loop gives its bottleneck a long queue however little slower it is |
| Where is the state? | In the published leaders | A new controller then reverses nothing |

## Measurements

Five nodes with one core each on a busy host, `payments` with 8,192 requests in flight. Two busy loops share the core of one node from the seventh second on. Three alternating runs, all verified.

| | Requests/s after 20 s | p99 | Longest write | Leaders of the slow node |
|---|---|---|---|---|
| `1cc5c160` | 95,000, 121,000, 120,000 | 971-1,098 ms | 1.8-2.6 s | 35 |
| `b752aeca` | 225,000, 217,000, 244,000 | 198-287 ms | 0.7-1.2 s | 1-2 |
| The same with that node killed, one run | 219,000 | 107 ms | 0.3 s | |

The second build also has that day's changes to admission and batching, so the third row is the fair limit. At 60,000 writes/s the longest write took 0.16 s in one run of `671d9ff4`.
A node that returned from a pause of 15 s got its leaders back over 6 s, with no write above 0.12 s meanwhile, in one run.

On 32 cores with 45 nodes no copyset was spread, in three alternating runs. The p99 of `payments` at 250,000/s was 10.0 to 13.1 ms against 9.5 to 17.9, and that of `transfer-hot` 18.0 to 19.7 against 19.2 to 21.9.

On 45 machines, with one run each of builds between `b752aeca` and `671d9ff4`, all copysets were spread within 1 s of the first, and none was concentrated again.
`services` moved 94 leaders in 105 s. A new cluster served 2,380,000 `payments` a second. The corrections in the next section came from those runs, and were tested only in the model and on one host.

In the model, with speeds that differ twofold, a closed loop has 94% or more of the ideal rate, for about 50 transfers a minute on 15 nodes.

## What failed

- **A utilization hardly shows a share below the limit.** A follower uses 2.1 to 2.5 vCPUs where a leader uses 3. After a bulk load with 3,700 transfers, equal machines kept 7 to 75 leaders, because none looked underused.
  The assumption of equal machines now has half of the weight while no node is overloaded. Applied under overload too, it gave leaders back to a node with a third of its CPU, and the model lost up to a quarter of its rate.
- **A follower's cost of 1 instead of 0.5** is nearer to the truth for writes, but overshot in the model where the true one is 0.3: down to 68% of the rate.
- **Two nodes with stolen CPU passed shards to each other,** because a move erased the evidence against its source.
- **Keeping the successors of every slow node** made each second of throttling a lasting change of the shares. It now takes 15 s of slowness.

## Limits

- A node with a high latency can lose its last shard to noise in the stolen time, and is then given leaders again: in 8 of 180 runs of the model with other seeds. [They now leave it early](recently-moved-leaders.md).
- If all hosts withhold 40 to 50% of the CPU time, its noise moves 54 to 140 of 165 leaders a minute in the model. At 30% that is 0 to 21, and at 20% none.
- Other processes count as a node's utilization whatever their priority. If they keep its cores over 85% busy, a node without leaders gains none by load.
- A shard that makes any node refuse requests, but has a low rate of served ones, drives the other shards off its node, and can move once a minute itself.
- A whole copyset that is slow limits a closed loop, and no leader helps.
- A load that one node could lead stays spread on separate machines unless it is light, which costs it some latency.

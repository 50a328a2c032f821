---
kind: decision
area: performance
status: current
---
# The goals and their results are in the journal, and the manual has the figures

## Problem

An independent check by a model read the README and the pages on performance and failures as a new user would. They compared each figure with a goal of the project, and explained single runs.
A user sizes a cluster by the figures, and has no use for the goals. The README also repeated four rows, which went out of date separately.

## Decision

[Performance](../docs/reference/performance.md) and [Failures](../docs/reference/failures.md) keep each figure with its method and its number of runs. No result became better by this move: **most goals are missed.**
Latencies are in ms.

| Goal | Result | Met |
|---|---|---|
| 1,000,000 writes/s at a p99 of 10 | A ninth of that fleet: 22.0, 23.8, and 175 while the host withheld 7% of the CPU time | No |
| 250,000 writes/s at a p99 of 10 | 10.8-46.3 from one client, 14.5 over 30 minutes, about 1,000 from 300 clients on one host | No |
| The same from 2,000 clients on 45 machines, without an error | 246, with 1.3 million errors after a bulk load. Later 55, without an error | No |
| A bulk load of 2 billion keys in 300 s | 320 s | No |
| 2,200,000 writes/s and 550,000 transfers/s at saturation, on 45 machines | 2,150,000 and 770,000 | Only transfers |
| 100,000 transfers/s with a hot account at a p99 of 20 | 20.6-26.2 | No |
| 160,000 and 440,000 transfers/s on one host | 155,000 with a hot account, and 239,000-253,000 without | Only the first, without a hot account |
| 2,000 device bytes per transfer | 1,840 if idempotency keys last 35 s, and 2,660 for 24 hours | Not for 24 hours |
| 2,300,000 reads/s from one client, as `9b471f3` had | 2,098,000-2,141,000 | No |
| Each library at five times the rate of HTTP | 6.8 to 8.3, but 1.6 to 5.0 for Python's synchronous client | Not by that client |
| The feed's delay below 100, and restore points younger than 5 s | 49-81, and 1.1-1.3 s | Yes |
| A feed catches up at 1,000,000 changes/s | 886,000-1,059,000 | In one of three runs |
| A consumer or an archive raises the p99 by at most 10% | 12.6-41.0 and 21.8-34.6, from 10.9-17.3 | No |
| The longest write: 100 after a kill or a failed sync, and 20 in a graceful restart | 116, 35 and 50 | Only the failed sync |
| 400 after a silent fault | 371 paused, 359 cut off, 51 with a hung disk, 407 for a zone, 870 for inbound traffic | Not the last two |
| 500 with 2,000 TLS clients | 910, 412 and 494 | In two of three |
| 1 s after a zone's return, on 45 machines | 0.96 s on the median generator, and 1.4 s on the worst | No |
| Snapshots at 400 MB/s | 336 | No |
| Under threefold overload, a p99 of 100 and a goodput of 90% | 128 to 635, and 69 to 81% for 2,000 clients | No |
| The same with a shared account: a goodput of 90%, and twice the p99 of other keys | 73 to 100%, and 1.6 to 2.4 times | No |
| A saturated key or an import raises the p99 of others by at most half | 1.9 and 2.9 times | No |

## The cost of the fixes from `2b6dd385` to `d00b4acf`

Three alternating runs on 45 nodes and 1,500 shards, all verified and without an error. The first run of `2b6dd385` waited 71 core-seconds for its host, and the others at most 10.

| Load | p99 before | p99 after | Server µs before | Server µs after |
|---|---|---|---|---|
| `payments`, 250,000/s | 44.5, 12.3, 12.5 | 25.1, 46.3, 10.8 | 51-56 | 52-53 |
| `transfer-hot`, 100,000/s | 26.0, 19.8, 18.8 | 21.6, 26.2, 20.6 | 140-148 | 146-149 |

The ranges overlap. In the two pairs that waited least, the new transfers had a p99 that was 2 and 6 ms higher. That was not traced.

## The cost of all fixes from `992f56b7` to `41e4b368`

Three alternating runs on 45 nodes and 1,500 shards, all verified and without an error after the warm-up. The first run of `992f56b7` waited 406 core-seconds for its host, and the others at most 19.

| Load | p99 before | p99 after | Server µs before | Server µs after |
|---|---|---|---|---|
| `payments`, 250,000/s | 55.8, 68.1, 10.9 | 95.7, 14.7, 31.5 | 51-56 | 47-54 |
| `transfer-hot`, 100,000/s | 44.3, 17.4, 16.5 | 21.1, 22.0, 18.9 | 147-150 | 141-151 |

The p99 of `payments` varies more between runs than between the commits. That of the transfers is 2 to 5 ms higher in the two quiet pairs, and they write 6 to 7% more bytes.

A series of `d439c254` just before it waited 170 to 950 core-seconds in every run, which is why it was repeated. There `payments` had a p99 of 30,000, 155 and 112 before and of 169, 112 and 20 after, and
`transfer-hot` of 100, 228 and 101 before and of 406, 5,014 and 44 after. After the warm-up, three old measurements and one new one had errors. All were verified.

## Runs that the manual no longer lists

On 45 nodes on one host, with `992f56b7`:

| Load | Withheld CPU time | Writes/s | p50 | p99 | Errors | Server µs per write |
|---|---|---|---|---|---|---|
| `services`, 300 clients, 250,000 offered | 10% | 155,000 | 85 | 383 | 647,000 | 112 |
| `payments` at saturation | 20% | 241,000 | 73 | 4,490 | 0 | 52 |

`payments` from 2,000 clients was not measured on one host, which allowed 20,000 open files.

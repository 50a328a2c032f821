---
kind: decision
area: transactions
status: current
---
# Steps travel in batches between workers, and a hot shard gets a leader of its own

## Problem

`transfer-hot` reached 54,000 to 75,000 of 100,000 transfers a second. Each step was a call of a router and a request of a server. A pair of nodes had
four connections for them, each served by other threads at both ends, and about 1,900 messages a second in each direction, by the intervals. At 40,000 transfers a second, a leader with
3,300 transfers of its own used 0.7 cores, and the hot one 1.25, of which a third were system calls.

## Roofline

A *pair* is the home's work for one transfer and the participant's for another: three tasks, two calls, two responses and four effects.
The hot shard has 25,000 pairs a second at the goal, and each of nine leaders 8,300 more. Evaluation and application alone take
2.2 µs for the participant with warm caches. Nine peers need nine messages per round, at about 10 µs each on loopback.

## Options

| Option | Verdict |
|---|---|
| Hand the router's work to another goroutine | Not built. It frees a sixth of the worker, but keeps all messages and wakeups |
| One request with many steps | Not built. Its response would wait for the slowest step, which may be at a lock for 0.8 s |
| The peer transport | Not built. Its peers are also sources of cluster time, of old-disk evidence and of health reports |
| Connections of their own, without a router | Not built. It would repeat the search for a leader, the relay around a cut link and the memory of large results |
| Connections of their own for small steps to a known leader, and the router for the rest | Chosen |
| A commit in one round | Not built. It needs a fourth entry, and fencing in the recovery, the feed and the restore |
| One record for many commits on a counter | Not built. Commits are under a tenth of the hot worker, and the feed needs a record per transfer |


---
kind: decision
area: performance
status: current
---
# A node has more processors than event loops

## Problem

On up to 24 cores a node has one event loop per core, and `GOMAXPROCS` was the same number. A busy loop waits in system calls that are too short for the runtime to take its
processor. So a flush, a table read or the collector ran only by displacing a loop inside the runtime, where the low priority of a flush's thread has no effect.
`dev` had the same fault with five nodes on 32 cores: eight loops on eight processors.

## Options

One copyset with `services` and 300 clients. The two builds of a pair ran at the same time, on a host with a load average of about 50. Latency is p50 / p99, in ms.

| Setting | Before | With more processors | Server µs per write |
|---|---|---|---|
| Four loops, 27,800 writes/s, 4 against 8 processors | 9.6 / 49 and 14.1 / 60 | 7.6 / 32 and 12.5 / 42 | 91-94 for both |
| Four loops, 7,000 writes/s, 4 against 6 processors, and both clusters with their generators on the same four cores | 10.5 / 43, 9.2 / 62, 8.4 / 40, 9.7 / 45 | 9.9 / 45, 12.6 / 84, 7.6 / 33, 9.0 / 52 | 220-228 against 213-219 |

So they lower the tail by a third where the kernel has a core for them. Where it has none, the tail is no better, and was worse in three of four pairs, by 2 to 22 ms.

**A node that may use all cores of its machine gets half as many processors more,** and `dev` gives five beyond the loops. A lower `--cpus`, or a container's quota, gets none, because only `GOMAXPROCS` enforces the
first, and exceeding the second stops the process until the next period. Fewer loops were not built: a leader with 2,000 clients needs more CPU for its sockets than for its shards.

A pair of runs with TLS at 111,000 writes/s decided nothing, because the hypervisor withheld 8 of 32 cores from one. A node alone on a machine was not measured.

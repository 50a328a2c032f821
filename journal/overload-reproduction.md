---
kind: measurement
area: overload
status: current
---
# Reproducing the failures under overload

Earlier benchmarks had shown [elections with large values](large-values.md), a [collapse with 2,000 clients](separate-machines.md) and one [rebuild that did not finish](rebuild.md).
These attempts had all nodes and the generator on four cores of a busy host. No run gave a wrong answer.

| Load | Result |
|---|---|
| 5 nodes, 64 clients, 4,000 offered writes/s of 100 KiB | 164, 0 and 225 elections in 25 s |
| The same on two cores: `test/repro/large_values_cause_elections.py` | Elections in 3 of 3 runs, and none in one at 20 writes/s |
| Saturation with 1 MiB values, 16 and 64 clients | No election in either run |
| 2,000 clients, 60,000 offered writes/s | 27,000 writes/s, against 19,000 with 2,000 in flight, and no probe. The generator was the limit |
| 2,000 clients, 12,000 writes/s, the leader paused for 3 s | No error, and the backlog was gone within 5 s of the pause's start |
| A rebuild of 112 MB at 8 MiB/s, with 8,000 writes/s and 32 MiB of retention | 16 s in both runs |

**The elections are not fixed.** In the run whose logs were kept, several peers at once found a node silent for 330 ms, and one node measured a scheduling delay of 63 ms. The probable cause is that the goroutine
which sends heartbeats does not run in time. That is unconfirmed: three runs of a build that logs late ticks had neither a late tick nor an election. A longer timeout would slow every failover.

The collapse and the late rebuild did not show. Four cores cannot offer the load at which the collapse was seen, so this does not refute it.

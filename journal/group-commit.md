---
kind: decision
area: performance
status: current
---
# When a worker's cycle ends

## Problem

The first worker ended a cycle whenever its inbox was empty. With 45 nodes on 32 cores that used 22 to 25 cores at every
rate from 50,000 to 400,000 writes/s: fewer requests only made the cycles smaller. On this virtual machine a wakeup is
expensive (a linearizable read on an idle cluster takes 0.9 ms), and a cycle has about fifteen of them. With the cores
full, latency was scheduling delay.

## Method

`payments`, 45 nodes, 1,500 shards, 1 or 2 million keys, 5 to 15 s per rate, on a 32-vCPU machine that ran nothing else.
**Each row is one run.** The host was shared with other machines, and two runs of one build differed by up to 30% in
saturation when the vCPUs waited for the host, so differences below that decide nothing. Rows are comparable only within
a table. Alternating runs of the final version are in `peer-comparison.md` and `baseline.md`.

## Timer-free: hold output while the log syncs

A new submission cannot start during a sync, so holding it costs the local log nothing. Frames wait half a sync on average.

| Variant | Saturation | Frames/s at 120,000 | p50 / p99 at 250,000, ms | p50 / p99 at 120,000, ms |
|---|---|---|---|---|
| Output after every inbox | 387,000 | 184,000 | 27 / 177 | 12.1 / 45 |
| Hold output, and replies too, 2 threads | 408,000 | 81,000 | 25 / 80 | 12.5 / 31 |
| The same, 8 threads | 402,000 | 98,000 | 19 / 65 | 9.7 / 22 |
| Hold output, reply at once, 4 threads | 365,000 | 76,000 | 26 / 104 | 11.4 / 44 |

Taken, with immediate replies: they show no cost here, and save half a sync where cores are free. Also holding *input*
during the sync was worse (238,000 against 314,000 in an earlier series), because a request that needs a read then waits
for two syncs. Output stops waiting for a sync that is 8 ms old, so a leader with a hung disk commits through its followers.

One thread per node used the least CPU per write (65 µs against 75) but had the worst tail, because a flush or a blocking
write then stops the worker. `dev` therefore gives each node 8 threads, far more than its share.

## Timed group commit

| Variant | Saturation | p50 / p99 at 250,000, ms | p50 / p99 at 100,000, ms |
|---|---|---|---|
| Output at most every 4 ms, input at once | 397,000 | 27 / 92 | 13.8 / 31 |
| Sleep until 2 ms after the last output | 425,000 | 21 / 50 | 13.4 / 27 |
| Sleep until 4 ms after the last output | 473,000 | 27 / 50 | 19.2 / 30 |
| **Sleep for twice the cycle's duration, at most 4 ms** | 443,000 | 21 / 50 | 9.7 / 23 |

A fixed timer helps only when the cores are full, and costs latency below that. A pause in proportion to the cycle's wall
time needs no tuning per rate, because that time includes waiting for a core. After the client's locks were fixed
(`write-path-cpu.md`), a cap of 4 ms gave 522,000 and 8 ms gave 586,000, with p99 at 250,000 of 49 and 70 ms.

On a machine of its own a busy worker would pause for nothing, so `--max-cycle-pause` is off by default. `dev` sets 8 ms when
it has more than one node per two cores. The fixed-timer variants were a few lines each and are not kept.

**Wrong guess:** that CPU follows the number of cycles. At 100,000 writes/s a 4 ms sleep halved the cycles and saved 2 of 22
cores. Client messages and goroutine wakeups took the freed time. Halving the client's messages (half of the pending requests
per batch and 2 ms, instead of a quarter and 1 ms) gave 467,000 against 443,000 and the same latency, which is within the noise.

## Lazier syncs outside the majority

Each sync pads to 4 KiB, which at low load is most of the log. With `--spare-sync-delay`, each replica works out from
node liveness whether three healthy voters rank before it, and if so delays its sync. The ranking rotates every minute. It
needs no message, and a disagreement only delays a commit.

| Shape and rate | Delay | Syncs/s | Padding, bytes per write | p50 / p99, ms |
|---|---|---|---|---|
| 5 nodes, 2,780/s | 0 | 10,176 | 14,122 | 1.78 / 3.4 |
| | 10 ms | 6,443 | 8,660 | 2.00 / 5.0 |
| 5 nodes, 27,800/s | 0 | 11,462 | 992 | 3.18 / 16.9 |
| | 10 ms | 7,905 | 688 | 3.31 / 6.0 |
| 5 nodes, 250,000/s | 0 | 8,750 | 72 | 6.4 / 46 |
| | 10 ms | 4,942 | 41 | 8.2 / 20 |
| 45 nodes, 25,000/s | 0 | 19,346 | 2,373 | 6.8 / 15.7 |
| | 10 ms | 16,949 | 2,167 | 6.5 / 15.9 |
| | 20 ms | 12,596 | 1,526 | 8.6 / 19.8 |

With one disk for 45 nodes, the other 27 take the syncs that the spare ones give up. The lower p99 in two rows may be one
flush more or less in a 5 s run. The median rises, and `docs/guarantees.md` promises batching without added latency, so the switch is
off by default. A third of the simulation's seeds run with it.

## Direct against buffered log writes

| Writes | Saturation | p50 / p99 at 250,000, ms | System share of CPU |
|---|---|---|---|
| Direct, two runs | 476,000 and 523,000 | 23 / 59 and 21 / 47 | 24-30% |
| Buffered | 454,000 | 30 / 110 | 31-35% |

The log store's own benchmark had favored buffered writes (`log-write-path.md`). In the whole system they gain nothing, and
would fill the page cache with a log that is rarely read. `logstore.Options.BufferedWrites` remains for comparisons.

## Copysets against random placement

| Placement | Peers per node | Frames/s | Saturation | p50 / p99 at 250,000, ms |
|---|---|---|---|---|
| Copysets, two runs | 4 | 24,000 | 476,000 and 523,000 | 23 / 59 and 21 / 47 |
| Random | 36 | 201,000 | 329,000 | 111 / 504, with refusals |

Copysets are the default. `init --scatter` and `--random-placement` remain: see `placement.md`.

## Holding output only when CPU is short

**Wrong guess:** that holding output during a sync is nearly free. It had been chosen on 45 nodes without an idle core. With cores to
spare, frames wait for a sync at the leader, and a follower's append can miss a sync that another worker starts.

5 nodes with three workers each, after the log had wrapped:

| Output during a sync | p50 / p99 at 27,800/s, two runs, ms | p50 / p99 at 250,000/s | Saturation | Device bytes per write at 2,780 and 27,800/s |
|---|---|---|---|---|
| Always held | 2.8 / 4.4 and 2.7 / 4.4 | 5.6 / 17.5 | 894,000 | 21,935 and 2,802 |
| Never held | 1.8 / 3.7 and 1.7 / 3.0 | 3.6 / 15.1 | 755,000 | 20,187 and 2,327 |

Each wins on one side, so a worker now holds output while it was busy for over 75% of the last 20 ms, or when `--max-cycle-pause` is set.
Against never holding, three alternating runs gave 729, 737 and 829 against 622, 698 and 723 thousand writes/s at saturation, and a p50 of 3.7
to 5.2 against 3.8 to 5.4 ms at 250,000. Those runs also differ by the later start of refusals in `overload.md`.

A longer pause on 45 nodes (20 ms instead of 8) gave a p50 of 26 and 44 against 23 and 35 ms at 250,000/s. Its saturation runs were lost in the
host's noise. It stays at 8 ms.

---
kind: decision
area: performance
status: current
---
# Event loops waited for the Go scheduler, not for the network

## Problem

On [45 machines](where-the-time-goes.md) a commit took 9.4 ms, with a round trip of 2 to 4 and a sync of 0.9. A read's confirmation took as long, because under load it
travels in the same batches. Two execution traces of 0.3 s, from nodes with 4 vCPUs and 6 processors of the runtime, show where their two workers were. Tracing adds to these figures.

| Share of a worker's time | A node that flushed and compacted | Another node |
|---|---|---|
| Running, or submitting a log write | 39-45% | 54-56% |
| Waiting for events | 30-34% | 32-34% |
| Runnable after that wait, because the runtime's monitor had taken its processor | 13-14% | 3-4% |
| Runnable after its own `Gosched` | 6-7% | 4% |
| Blocked on the mutex of a peer's socket, or runnable after that | 2-4% | 1-2% |
| Mean wait of new input for the end of the cycle | 0.8-1.0 ms | 2.3-2.6 ms |

The client loops of the first node were runnable for 25 to 28% of the time. A commit passes through two to four such waits: the follower's worker, the leader's, and on each
side the worker whose loop has the connection. With the wait for the next batch, about 1 ms, they add up to about the difference to the round trip and the sync. No commit was traced from end to end.

1. **Too few processors.** Five or six were taken for 69 to 83% of the time, by a process that used 1.7 cores. A thread of low priority keeps its processor while it waits for a core. Without an idle
   one, the monitor takes those of the loops in `epoll_wait`, which then queue behind table reads.
2. **A yield at the wrong time.** A loop yielded before its wait, just after it had woken a reader. The reader got the thread, and the loop waited for the runtime to wake another.
3. **Two mutexes that covered a system call.** Both workers write to each peer's socket, and a worker woke a client's loop while it held the mutex that this loop takes first.

## Changes

| Change | By itself |
|---|---|
| A node that may use its whole machine has at least 12 spare processors, [instead of half its cores](spare-processors.md) | The workers' share of time as runnable or blocked: 24 → 16% |
| The yield follows the wait. A writer leaves its bytes to the one that is sending. A response wakes its loop after the unlock | 24 → 22% with 6 processors, where the mutexes fell from 8.8 to 0.4% and the yields rose. 16 → 7% with 16 |
| Background threads have a time slice of 4 ms, above the default, so that Linux lets a waking loop end it | The mean delay of a waking thread beside one such thread on a core: 27, 17 and 13 → 14, 9 and 11 µs. Not measured in a node |

The first two rows are one run of four copysets at the same time, with 2 workers, table reads and compactions, at a load average of 148. Most requests were refused, so they show only the direction.
`dev` keeps five spare processors: thirteen gave 82.4 to 83.9 µs per write and a p99 of 26 to 31 ms, against 82.0 to 84.6 and 27 to 32, in three runs without compactions.

The same profiles showed that **flushes spent 6.4% of the nodes' CPU on looking up deleted keys,** to estimate the space that a rewrite would free. Nearly all were holds that had been created since the
previous flush, and a follower has no filter that says so. A tombstone that has replaced a value in its own memtable now joins the sample of 16 keys that expired records get. The estimate stays
unbiased. It can miss a few large records that were overwritten and then deleted, as it misses all overwritten ones.

## Not built

| Option | Why |
|---|---|
| A peer connection per worker | It would save one of those waits on average. Sightings, clocks and liveness all assume one connection per peer |
| An acknowledgement of receipt, for reads | It saves a read about 1.3 of 20 ms, for about 2,000 more packets per second beside 13,000 |
| Fewer packets per request | A connection has 3 requests per second. A request, its response and TCP's acknowledgement of that cannot be combined |

The kernel here has no `netem`, so no change was tried on a delayed loopback.

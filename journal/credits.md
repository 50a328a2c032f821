---
kind: decision
area: overload
status: current
---
# Credits instead of an admission ratio

## Problem

With [the ratio](overload-goodput.md), real processes at three times the capacity kept 36 to 100% of their goodput, at a p99 of 163 to 1,360 ms. Its model had predicted 98%.

1. **A ratio bounds a rate, and the latency follows from the requests in flight.** During a stall of 100 ms, clients went on sending. The node then cut the ratio from a throughput that the stall had lowered, and idled.
2. **Reads took the capacity.** They had a ratio of their own, and were fast enough to be never shed. One run finished 37,000 writes/s and 58,000 reads/s of a mix that has 4 writes per read.
3. **`--cpus 1` gave the runtime one processor.** Each step of a commit then waits for a time slice of a flush or of the collector.

## Options

| Option | Outcome |
|---|---|
| The ratio, `b51752ea` | The figures above |
| Credits that are granted one by one, as in Breakwater | Not built in that form. 2,000 clients share about 500 credits per node, so most grants would need a message |
| One window for all clients, and a pause after each response for a window below 1, as in Swift (SIGCOMM 2020) | **Taken.** It needs no message, no report of demand and no estimate of the capacity |

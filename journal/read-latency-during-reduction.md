---
kind: measurement
area: fleet
status: current
---
# A lower replica count does not stall reads

**Suspicion.** One run of `bench` at saturation had a read p99 of 14.7 s during `set-replicas`, against 0.18 s on release 504bdeb. The [checksums before a reduction](reduction-erases-intact-replicas.md) were the first guess.

**Measurement.** Five nodes had 16 shards and 100,000 accounts, on a machine with much other load. Each run lasted 30 s, and a reduction went from five replicas to three.

| Read p99 | With a reduction | Without |
|---|---|---|
| This release, saturated | 0.26 to 26.9 s in 12 runs | 0.14 to 27.0 s in 8 runs |
| 504bdeb, saturated | 0.22 to 20.2 s in 5 runs | 0.46 to 27.5 s in 4 runs |
| This release, 10,000 writes/s | 19, 22 and 15 ms | Not measured |
| 504bdeb, 10,000 writes/s | 15, 22 and 19 ms | Not measured |

**Explanation.** At saturation, `bench` queues each request that the client refuses for overload, sends it again, and counts the whole time. The client limits reads and writes separately, so either kind can fill that queue.
An instrumented client had no read that lasted 4 s in four runs, although `bench` reported a p99 of 11.5 s in one of them.

**Result.** Nothing was changed. Compare latencies at a fixed rate.

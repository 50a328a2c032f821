---
kind: bug
area: performance
status: current
---
# One client's reads did not saturate a leader

**Found by** a comparison with release `9b471f3`, which serves 2.1 to 2.4 million reads/s to one client on five nodes, and traced by an independent check by a model. The rate had fallen to 0.6 million.

## Cause

One event loop read and wrote a connection, and ran its callbacks. It sent only after a whole read, so the client and the node worked in turns.

Sending after each batch was not enough. The loop was then 88% busy, at 1.75 µs per response on a busy Intel host: 1.2 for the delivery and the benchmark's callback, 0.3 for decoding and 0.2 for sending. Most of that is
cache misses on memory that the submitting cores have written. One such loop is slower than the leader's, so the leader rarely counted as saturated, and [its leaders stayed together](leader-placement.md#spreading-sooner).

## Options

`bench/run.sh --nodes 5 --shards 167 --keys 100000 --rate 0 --warmup 4s --duration 4s --workload read-only --max-in-flight 16384` on 32 idle EPYC vCPUs, three alternating runs each, in thousands of reads/s:

| Client | With one leader | Seconds until the spread | Mean of seconds 5 to 8 | Client µs per read |
|---|---|---|---|---|
| Before | 490-650 | Never | 563, 623, 621 | 5.7-6.4 |
| Sends after each batch | 370-780 | 4, 4, 7 | 1,736, 1,947, 964 | 5.5-5.7 |
| That, with prefetches and a coarser sum of outstanding bytes | 560-900 | 5, 7, 1 | 1,556, 751, 1,465 | 5.1-5.7 |
| Sends after each batch, and delivers parts of 128 on other goroutines | 850-1,250 | 1, 4, 2 | 1,923, 1,959, 2,068 | 5.9-6.1 |
| All, with parts of 128 | 870-1,280 | 2, 1, 2 | 2,001, 2,048, 2,141 | 5.6-5.8 |
| **All, with parts of 512** | 910-1,070 | 1, 1, 1 | 2,054, 2,094, 2,095 | 5.5-5.6 |

The final code had 2,141, 2,131 and 2,098 in a later series, against 559, 655 and 629 before. **That misses the target of 2,300 by 8%.** The release itself was not run in these series.
The client then uses 11.6 of the 32 vCPUs. Its profile at that rate was not taken; on eight cores the largest parts are the locks and counters that a submitting and a delivering core share, and allocation.
On eight busy cores the original script still saw no spread, but neither did its control with eight clients.
On eight idle cores, `41e4b368` had no spread in three runs either, at 715,000 to 838,000 reads/s and a worker utilization of 0.87 to 0.91. Nor had its control, or `b0350c32`.

The prefetches and the coarser sum gain about 3% together, and were not measured apart. Several connections to one leader were not built: they would multiply the connections of 2,000 clients, or need a rule for when to open them.

## Costs

- The callbacks of one connection can now run concurrently, as those of different connections already did.
- With `GOMAXPROCS=2` the client served about 10% fewer reads in two runs, and with 1 about 12% more.
- `MaxOutstandingBytes` can apply up to 3% early.

## Tests

`TestSubmit_SendsBetweenTheBatchesOfOneRead` and `TestSubmit_ReadsWhileTheCallbacksOfALargeBatchRun`. Each failed without its change.

---
kind: bug
area: overload
status: current
---
# The handler queue refused nothing at a lasting wait of 60 ms

**Found by** an independent check by a model, as [a loosened test](loosened-tests.md).

**Cause.** When the queue began to count the time in the handler, its limits rose from 15 to 25 and 60 ms to allow for a commit. They rose for the wait for a goroutine too.

**Fix.** The limits are 15 and 50 ms, and the first 10 ms in the handler do not count. The original cases hold again: 300 of 800 requests are refused at a wait of 60 ms, and none at 15 ms.
A busy node whose handlers take 10 ms or more has the same limits as before. A wait of 15 to 50 ms still starts no refusals, unlike in the first version, because a pool that the node serves in full needs none.

**What failed.** The limits of 15 and 50 ms with the whole time in the handler, in `overload --interface http --pool-size 3000 --duration 8s` with five nodes on three cores of a busy host:

| Limits, ms | Goodput, 1,000 writes/s | p99, ms | Refusals of the closed loop, 1,000 |
|---|---|---|---|
| 25 and 60 | 19.3, 22.7, 18.2, 18.2, 18.0 | 412, 401, 358, 418, 406 | 3.2, 8.5, 3.0, 5.3, 8.1 |
| 15 and 50 | 18.9, 16.2, 16.1, 18.3 | 317, 422, 582, 354 | 10.9, 9.7, 5.4, 8.9 |

On real nodes, the final form refused nothing in closed loops of 500 and 1,500 HTTP requests. It was not run under overload.

**Test.** `TestHandlerQueue_RefusesOnlyTheExcessOfALastingQueue`.

---
kind: bug
area: retries
status: current
---
# A repeat shortly before the end of its retention ended as unknown

**Found by** a checker that a model wrote, in a history of 704,553 calls on 45 nodes with 1,500 shards. It was that run's only report.

**How it showed.** A write with a retention of 500 ms was declined. The checker repeated it through the Go client 447 ms after the first call's start, and 156 ms later got `session_expired` with the outcome unknown instead of the decline.
That is the documented answer for a call that starts after the retention. Nothing applied twice.

**Cause.** It is not known. The host had a load average above 100 on 32 cores, so the client may have dated the call 53 ms after the checker did. The nodes' clocks may also have differed, because all had restarted 35 s earlier.

**Test.** There is none. An earlier run of the same shape, with 660,195 calls at a6236d2, and 610,000 calls on small clusters did not show it.

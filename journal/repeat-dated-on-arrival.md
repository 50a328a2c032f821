---
kind: check
area: retries
status: current
supersedes: [repeat-near-retention-end.md]
---
# A repeat that the network holds beyond its retention ends as unknown

A history checker repeats a declined write about 55 ms before the end of its retention, and reports the answer `session_expired`.
A later check suspected calls that a fault had held, because a node dates HTTP and gRPC calls on their arrival.

| Run on five real processes, 120 s each, with repeats through every interface | Calls | Reports |
|---|---|---|
| Pauses, and partitions between the nodes | 137,657 | 0 |
| Packets between the clients and the nodes are dropped | 185,946 | 25 |

All 25 were calls without a retry deadline that ended after the retention. None was among the 91,101 calls of the Go client. That is the
[documented](../docs/internals/deduplication.md) answer, so the checker was wrong: it dated every call at the caller. With an exception for such calls,
it reports none of them in the same history. `TestRepeat_HeldBeyondTheRetentionGetsItsDeclineOnlyIfItsCallerDatesIt` shows both answers with a delay of 250 ms.

## The first report

That one used the Go client, so it had another cause, which no run has shown again. By reading, two remain: the host delayed the call for 53 ms
before the client dated it, or the node that gave the client its time was 53 ms ahead of the shard's voters. The manual now says that the start is read in cluster time.

| Rejected option | Reason |
|---|---|
| Count every call of the 20 s after the retention as within it | Records of format version 3 lack those 20 s, and look the same. A call would get a stored success while its earlier attempt can still execute |
| Subtract `call_age_ms` from the present | A node overestimates it after a pause, with the same result |

The answer is unknown and never wrong, so the product is unchanged.

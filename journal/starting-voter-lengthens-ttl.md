---
kind: bug
area: time
status: current
---
# After a restart, some shards added 10 s to new TTLs

**Found by** an independent check by a model, on real processes, in 3 of 4 runs with replaced nodes.

**Cause.** A node that measures a minority of its peers [reports a latest clock](ttl-starts-at-latest-clock.md) that is 10 s later. A starting node does so until its connections are up, and its peers ask it at just that
moment. They kept the report until their next poll of that node, which takes as many seconds as the cluster has nodes.

**Fix.** Such a report is treated like a failed query, so it is repeated every second, within the same four slots.

| Option | Verdict |
|---|---|
| Omit the margin during a start | The missing clocks can still outvote the node, which would shorten TTLs |
| Send the latest clock in each frame | Exact, but it changes the peer protocol |

**Cost.** Each node sends one more query per second while another measures a minority. TTLs can still be longer for about a second after a start.

**Test.** `TestTTL_HasNoMarginSoonAfterAVoterHasStarted`.

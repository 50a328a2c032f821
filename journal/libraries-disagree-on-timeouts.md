---
kind: bug
area: clients
status: current
---
# The libraries' timeouts and limits failed under faults

Independent checks by a model found these. The protocol's pages now state each rule.

| How it showed | Cause | Fix |
|---|---|---|
| Without a majority, no feed reached its timeout of 5 s in 60 s | Each connection repeats the cursor, which restarted it | Only a cut or a new cursor does |
| One silent node ended a feed with a timeout below 10 s | The timeout included that silence | It starts at the first failure, and silence is a third of it, from 2 to 10 s |
| Go and Python never passed 3 MiB at 250 KB/s | The silence timeout bounded a batch | It bounds the wait for a byte |
| After a suspension, all calls were `abandoned` | Only Go stepped its clock | All do |
| A failed shard took all 128 MiB, and 20 of 20 other calls were refused | Only Go reserved a share | All do, up to 256 MiB |
| Java retried a refused certificate until its timeout | A write of the handshake failed before the alert was read | Unread input after such a failure is a refusal: 0.3 s at most |
| After a full heap, Java never timed out again | The error ended its timer thread | The thread continues |

Remembering each endpoint's refusal across rounds was not enough for Java: ten connects still took 1.4 to 10 s.

Tests in `test/conformance`: `feed_timeout_test.go`, `isolation_test.go` and `TestConnect_ChecksCertificatesAndTheClusterID`.

`TestFeed_PassesABatchThatTakesLongerThanItsSilenceTimeout` sends a batch over 12.8 s to clients with a timeout of 9 s. For a while it had the default timeout instead, which no longer showed that a batch may outlast
the client's timeout. All libraries pass it with 9 s. It fails under `tools/stall processes`, which also freezes the proxy: each freeze of 6 s is real silence, and repeated silence without a batch rightly ends a feed.

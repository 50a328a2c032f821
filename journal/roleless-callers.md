---
kind: bug
area: security
status: current
---
# A certificate without a role could exhaust a node

An independent check by a model found three ways.

| Call | Cause | Fix | Test |
|---|---|---|---|
| One refused `SetTopology` of 24 MiB took 1,475 MiB | gRPC decodes a message before it runs an interceptor | The call is authorized from its headers | `TestSecurity/CallsAreRefusedBeforeTheirMessageIsRead` |
| Unread reflection replies took 1,260 MiB | A reply repeats its request twice, and was not charged | Requests have at most 4 KiB, and a stream is charged for what gRPC can buffer | `TestReflection_RefusesALargeRequest` |
| 1,500 concurrent scrapes caused 1,500 elections | Each built the status of every replica on the workers | Concurrent scrapes share one collection | `TestMetrics_ShareOneCollectionAmongConcurrentScrapes` |

The same scripts then peaked at 70 and 113 MiB, and counted no election.

A limit on concurrent scrapes was the first idea, but a flood would then have made Prometheus's own scrape fail. The first version shared the collection with `singleflight`, before a look at the library
showed that it has the option. `/metrics` is no longer compressed, because each compressor takes about 1 MiB. An unknown method is now `PERMISSION_DENIED` for a caller that is no administrator.

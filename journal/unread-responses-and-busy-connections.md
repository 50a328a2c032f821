---
kind: bug
area: overload
status: current
---
# One certificate could exhaust a node's memory with unread responses, or hold all its connections or feeds

**Found by** an independent check by a model of [the shares of calls](calls-share-by-certificate.md). The connections were found by reading the listener for the same mistake.

`TestOneCertificate_LocksOutNoOtherUnderAHardMemoryLimit` runs a node with a budget of 512 MiB, under `ulimit -d`. These runs had a limit of 512 MiB too, and the new code mapped at most 445 MiB in six. The test allows 640 MiB of mappings, and checks the resident size.

| Load | Before | After |
|---|---|---|
| The role `backup` makes 1,000 `ReadLog` calls and reads no response | The node exits | The excess is refused. The peak is 365 MiB |
| A reader opens feeds until one is refused | An administrator's feed is refused | It is served |
| A certificate without a role sends a denied request every 200 ms on each of 1,600 connections | No call of an administrator succeeds in a minute | The load and the calls take 4 s |

**Responses.** gRPC keeps a queued response beyond the end of its handler, so it had no charge and its call none either. A response is now charged before its encoding, and the call lasts until gRPC has written it.
It is refused rather than delayed, because a handler that waits holds the same bytes. The role `backup` has a budget of its own for that, since a shard's state exceeds its budget of calls.

**Feeds** use the same shares as calls. With the lowest limit, one certificate gets three of the four.

**Calls.** Each certificate left an eighth, so the fifth got nothing of the lowest budget. Each now gets 64 KiB even beyond the limit. A reserve within the limit would only have raised the number of certificates that fill it.
The excess is at most 64 KiB per certificate with a connection.

**Connections.** A full port replaced only a connection that had been idle for a second, and could not tell who waited in its backlog. That also kept out a node that forwards, until its callers' deadlines.
The client port now takes a few further connections through the handshake, and lets a node or a certificate with few connections replace one of the certificate with most.

| Option, judged without building it | Why not |
|---|---|
| 7/8 of the connections per certificate, as for calls | Clients that share a certificate would lose an eighth, and without TLS a forwarder would still wait |
| Replace a busy connection for any new one | Clients beyond the limit would end each other's requests |
| Let the pending connections wait until they are admitted | One certificate would fill them and then the backlog |

**Cost.** Beyond the limit and its 64 pending connections, a client's connection is closed instead of left in the backlog. A replaced connection's writes are unknown until they are repeated.
An administrative stream queues a response only once the previous one is written. On loopback and a busy host, a backup of 800 MB in two shards took 4.1 to 4.3 s, from 6.2 to 7.2 s, and a rebuild 3.2 s, from 3.0 s.

**What remains.** Four certificates with a feed each fill the lowest limit of feeds. The HTTP port has no shares: its connections take turns.

**A stale known issue** said that a forwarder refuses a small caller as often as a flood. An earlier change had fixed that. `TestOverload_SparesALightStreamBesideAFloodThroughAForwarder` passes without this one.

**Further tests.** `TestForwarder_ReplacesAClientWhileAllConnectionsAreBusy`, `TestFramed_AdmitsAPendingConnectionOnceAnotherIsIdle`, `TestCallBudget_LetsNoNumberOfCertificatesLockOutAnother` and `TestFeedBudget_KeepsTheLastFeedForAnotherCertificate`.

---
kind: bug
area: feed
status: current
---
# A consumer with a constant cost per batch fell behind without bound

An independent check by a model took 100 ms per batch beside 100 writes/s. Its lag was 370 s after 8 minutes, and its next start got `cursor_expired`.
The node sent a small batch per poll of 20 ms, the consumer's socket held megabytes of those, and the retention followed what was sent.
For the same reason, a paused consumer kept its feed for over 420 s, and one whose machine had vanished for 336 s: the documented minute bounded only a blocked write.

| Option | Outcome |
|---|---|
| The node sends fewer batches | Delays every consumer, and only moves the threshold |
| The node infers the backlog from the TCP window | Not tried: the kernel grows the buffer, and proxies and libraries have further ones |
| Each library merges what it has received | Four copies of the rules for cuts and snapshots, and the node still cannot see a paused consumer |
| A second gRPC method with a request stream | A second transport for the same acknowledgements, and a fallback for old nodes |
| **Acknowledgements in the framed protocol** | Chosen. A library sends an empty frame per batch. The Go client now uses that protocol too, which `992f56b7` serves |

A window alone is not enough: a cut and the changes before it are two batches a second, and each source node adds one. So the sender merges its queue, and replaces a waiting cut by the next.
It copies what it merges, because one change of a prefix can alias a response of 8 MiB. It leaves the batches of a snapshot alone, because a consumer must store a shard's first cursor before it applies any of its changes.
The node asks for each acknowledgement. An old node never reads them, and a library that sent them anyway would block in the end.

For a vanished machine, `TCP_USER_TIMEOUT` would also end a consumer that reads a full buffer slowly. The node reads `TCP_INFO` before each batch instead, on all interfaces.

**Not fixed.** HTTP, gRPC and the libraries of `992f56b7` have no acknowledgements, so the node cannot tell a batch in their buffers from one that was processed. That is a known issue.

**Cost.** At most 8 batches, or 4 MiB, per round trip. A slow consumer sees fewer of the cuts that others see. On a loaded host, three alternating runs on 5 nodes caught up at 0.95, 0.71 and 0.91 million changes/s before,
and at 0.51, 0.90 and 1.11 million after, which shows no difference beyond the noise. No link with a long round trip was measured.

The scripts now give a lag of 0.8 s after 8 minutes, and free the feeds after 65 s (paused) and 61 s (vanished, HTTP).
Without the fix, `TestFeed_BoundsTheLagOfAConsumerWithAConstantCostPerBatch` has lags of 29 s and 70 s, and `TestFeed_RetainsTheCursorOfASlowConsumerFromItsAcknowledgement`,
`TestFeed_DisconnectsPausedConsumersOfAnIdleCluster` and `TestFeed_DisconnectsAnUnreachableHTTPConsumer` fail. `TestFeed_AcknowledgesEachBatch` checks the four libraries.

**A regression of the acknowledgements.** A second independent check by a model resumed an expired cursor while one of three nodes was down, so ten heartbeats preceded the failure. With 2 or 12 s per batch,
Python, Node and Java ended with `unavailable` and a broken pipe, in 4 of the 5 consumers that ended. The node had closed 1 s after its failure, and the next acknowledgement reset the connection.
The node now waits for the outstanding acknowledgements first, up to a minute each, without holding a feed. Waiting *before* the failure was rejected: the Go client would count that as silence.
`TestFeed_ClosesAFailedFeedOnlyAfterItsAcknowledgementsOrTheirTimeout` fails without the fix.

That check also found two limits, which the manual now states. A consumer with 2 s per batch, beside values of 80 kB, was 146 s behind after 400 s: its batches reached 512 KiB, and 84 of 201 were cuts.
With 62 s for every batch, including the empty one after each reconnect, 7 of 12 consumers in Python, Node and Java ended with `unavailable`. With 65 s only for batches with changes, none did.

## A minute per batch

Two causes ended those consumers. The libraries' timeout counted the consumer's own time, and each reconnect began with an empty batch, which could be the only one that arrived before the next reset.
The timeout now omits that time, and a feed with a cursor and acknowledgements begins with its changes, or after 500 ms with a heartbeat. Four Python consumers with 66 s for every batch then each got six batches, none of them a heartbeat.
`TestFeed_DoesNotCountTheTimeOfItsConsumerTowardItsTimeout` failed for all three libraries before, and `TestFeed_BeginsWithTheChangesAfterItsCursor` checks the node.

Two limits remain, each with an expected failure. A bounded batch at a constant cost is a bounded rate, so larger batches or fewer cuts only move the 256 KiB.
Consumers that share the shards know nothing of each other, so they could agree only on a fixed subset of the cuts, and one that needs longer than that interval would fall behind without bound. Neither was attempted.

A third check of the wait for acknowledgements found no fault on real processes. With one node down, six Python consumers with 0 to 7 s per batch all got `cursor_expired`.
The node closed within 1 s after surplus acknowledgements, other bytes or a half-close, and after 61 s of silence. SIGTERM during the wait stopped it in 1.3 s.

## An attempt without acknowledgements

Until its buffers are full, a consumer that processes nothing sends the same bytes as one that is instant. The only earlier sign is its TCP window: for a paused reader on Linux it fell from 64 KiB to 1 KiB within 430 kB, and the kernel then kept accepting data.
So a patched node paused for up to 900 ms after each batch while that window was below half of its peak, and merged meanwhile. These are the lags over HTTP beside 100 writes/s, in one run each:

| Consumer | Lag after 1, 2, 3 and 4 minutes | With the patch |
|---|---|---|
| Direct, 100 ms per batch | 43, 92, 136, 185 s | 46, 27, 1, 46 s |
| Direct, 1 s per batch | 44, 113, 159, 206 s | 46, 113, 158, 204 s |
| Through `curl` and a pipe, 100 ms per batch | 46, 91, 136, 185 s | The feed was cut off within a line. The cause was not examined |

It was discarded. Hundreds of batches are buffered before the window shrinks, and a proxy or a gRPC library, which reads the socket itself, has further buffers that the node cannot see.
Retaining from an earlier position has the same limit, because nothing bounds those buffers. It would keep the whole budget for each consumer that has caught up, and was not built.

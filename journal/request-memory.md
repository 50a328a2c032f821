---
kind: decision
area: overload
status: current
---
# Memory and connections of clients

## Problem

With a budget of 768 MiB, 30 transactions of 128 gets of 1 MB took a node past 2.3 GB. Large gets, scans, unread streams and unary puts
also exceeded the budget several times, and a stream that was read promptly lost 253 of 1,000 large responses. Only admitted request
bytes were bounded. Fetched records, results, gRPC's receive windows (4 MiB for each of 4,096 calls per connection) and its send queues
were not. 550 idle connections under `ulimit -n 512` ended a node.

## Design

- **One budget per stage** (input, requests, results). A request waits only for a later stage than it holds, so no wait is circular.
- **A dynamic threshold per connection**, as in shared switch buffers, instead of a fixed share. Grants alternate between the oldest and
  the newest waiter, so a new client does not queue behind a thousand stalled ones.
- **A task never waits.** The size of a result is unknown until its records are read. If the account lacks it, the task ends without an
  effect and names the size. The server waits for that size and submits the request again. The replica got no new state.
- **Forwarding uses the same refusal.** The forwarder sends what it has reserved as `max_result_size`. A node of 1.0.0 ignores the field,
  so responses that it leads are charged only on arrival.
- **A transaction stops reading** once its outcome is certain, and keeps only the version of a record whose condition holds.
- **Small requests** are charged once per stream message and released once per sent message. Their charge includes 1 KiB of results.
- **gRPC.** The server's window is the minimum of 64 KiB. It reads a message's size through the transport stream's exported methods, which
  are not public API, and charges it before the window opens. A sent message stays charged until gRPC frees its buffers.

## Options that were rejected without being built

| Option | Reason |
|---|---|
| Reserve the largest possible result for every read | 16 small gets in flight per connection at the minimum budget |
| Park tasks in the replica | They would have to survive leader changes, and would count as backlog for the overload limit |
| Stop reading the socket | HTTP/2 interleaves granted and waiting calls, and window updates for responses, so it can deadlock |
| End only the stalled stream | gRPC queues the status behind the unread data, and frees neither |
| Charge JSON replies at their worst case | Escaping multiplies zero bytes by six, before any copy. Large replies are streamed instead |

## What failed

- The first version took a final unknown outcome for an earlier attempt's, and so removed the shard time that a client needs to renew its
  session. The simulation's clock step test found it.
- 3,000 unread streams of 8 gets each exceeded the 16,384 requests that a shard admits, before any had been sized. Other clients' gets were
  refused as `overloaded` meanwhile. The test therefore sent 4 gets per stream for a time. It sends 8 again, and passed 16 of 16 runs,
  three on two cores and two with frozen processes. Which later fix removed the refusals was not traced.
- With 1,000 stalled *connections* per node, 300 large gets of a prompt client did not finish in a minute, although the peak stayed at
  613 MiB. An account that releases bytes now counts as the newest. 30 such gets then finished within 15 s, and 300 still did not in a minute.
- Of 4,000 concurrent HTTP gets of 1 MB on one shard, some are refused with 429 by the forwarder's rule for lasting overload. Counting the
  leader's size refusals as its results did not change that, and was removed.

## Measurements

All runs shared a machine of 32 cores with other work. Memory is the peak resident size (`VmHWM`), without an enforced cap.

| Load | Budget, MiB | Before | After |
|---|---|---|---|
| 30 transactions of 128 gets of 1 MB | 768 | 2,702 | 271 |
| 2,000 unary gets of 1 MB | 768 | Responses dropped | 554, none failed |
| All loads of `test/limits` in sequence, highest node | 768 | | 595 |
| `TestFullCache_StaysWithinTheMemoryBudget` | 400 | 536 | 333 |

With cgo, Pebble's cache comes from malloc. **Wrong guess:** that half the cache's size again covers the allocator. glibc's arenas more
than doubled it. Single runs of `uniform` at saturation on one node with a budget of 1,024 MiB and 600 MB of records, in two groups of
three concurrent runs:

| Build | Peak, MiB | CPU per write, µs |
|---|---|---|
| cgo, before | 1,440 | 22.0 |
| cgo, runtime limit lowered by 1.5 caches | 1,097 | 22.5 |
| No cgo | 968 | 22.6 |
| cgo, lowered by 1.25 caches, 4 arenas | 1,011 | 23.5 |
| The same, 2 arenas | 942 | 24.5 |
| The same, 1 arena (chosen for its margin) | 924 | 25.6 |

`payments` on 5 nodes with 16,384 in flight, three alternating runs, before the change of arenas: 25.0, 24.1 and 24.6 µs per write
before, and 26.2, 26.9 and 24.7 after. Throughput followed the machine's other load: 278,000, 318,000 and 162,000 against 355,000,
249,000 and 221,000 writes/s.

## What remains

- A stream or snapshot sends 64 KiB, or one message, per round trip, where the window was 4 MiB. The effect at long distances was not measured.
- A record is copied out of the engine before it is charged: at most one per reader goroutine. A request that then waits reads it twice.
- Stalled connections are closed about 20 at a time, every 2 s at 768 MiB, so a thousand of them slow large reads for minutes.
- The responses of administrative calls, such as `ReadShard`, are not charged.
- Connections that all stay busy keep new ones waiting, those of other nodes' forwarding and snapshots included.

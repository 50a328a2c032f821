---
kind: decision
area: performance
status: current
---
# The services workload

`payments` uses one client, sessions and independent requests. A load with hundreds of clients, idempotency keys and dependent steps
had collapsed 45 nodes at under half of the rate that ten clients sustained, and no benchmark showed that.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What is open loop | The arrival of flows. A step is due at the previous answer | A schedule for each step, which would count one delay again in every later step. `flow_latency_ms` has the sum |
| Who sends a later step | The callback of the previous one | The generator, whose sleep would add to each step |
| When the hold expires | Never; the receipt that replaces it has the TTL | A TTL on the hold, after which a late capture would fail correctly and look like a wrong answer |

The alternatives were not built.

## First results

Commit `5803852`, 200,000 accounts, single runs of 6 s on a new cluster. Servers and generator shared 8 cores of a busy host, and the log had not
wrapped. So the figures rank the loads, and say little about capacity. Every run was verified.

| Nodes | Load | Writes/s | p50, p99, ms | Server µs per write | Client µs per request |
|---|---|---|---|---|---|
| 5 | `payments`, 1 client | 27,800 | 1.9, 5.2 | 128 | 43 |
| 5 | `services`, 1 client | 27,800 | 2.0, 11 | 142 | 34 |
| 5 | `services`, 300 clients | 27,800 | 3.0, 16 | 127 | 57 |
| 5 | `services`, 300 clients | 60,000, with 1,503 errors | 21, 453 | 76 | 31 |
| 5 | `services`, 1 client, saturation | 137,000 | | 41 | 10 |
| 5 | `services`, 300 clients, saturation | 73,000 | | 56 | 38 |
| 45 | `services`, 1 client | 27,800 | 12, 58 | 218 | 19 |
| 45 | `services`, 300 clients | 10,000 | 13, 52 | 568 | 74 |
| 45 | `services`, 300 clients | 13,400 of 27,800 | 901, 3,211 | 402 | 93 |

On 5 nodes at 60,000 writes/s, the workers had 85% of the servers' CPU samples. System calls were 24%, and `growslice` 19%, of which the
input and output buffers of sockets were about two thirds: the event loop drops a buffer above 16 KiB when it is empty. At saturation the
nodes made 1.6 million refusals for 300 clients, and 36,000 for one. A client's own limit starts at 32 requests per shard, so with 300
clients it probably never applies. On 45 nodes, system calls were 46% of the servers' samples, and the generator was 6 s behind its schedule.

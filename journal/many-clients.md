---
kind: measurement
area: performance
status: current
---
# 2,000 clients

## Problem

2,000 Go clients on 5 nodes reached a fifth of the throughput of one. With 65,536 requests in flight on a slow host they collapsed to
23,000 to 43,000 writes/s, and stayed there.

## The collapse

A profile showed the clients dialing, 6 s into the run. Saturated nodes answered pings after more than 140 ms, so each client took
them for failed and probed. After 500 ms it suspected its routing, and fetched it over up to five new connections, twice a second.
That load kept the nodes late.

One run each, on a host whose speed drifted. One client reached 435,000 writes/s there.

| Version | Writes/s | p99, ms |
|---|---|---|
| Before | 43,000 | 1,942 |
| Timeouts follow the link's lowest recent latency, and refreshes back off | 62,000 | 1,409 |
| Timeouts double while different nodes answer pings late, and refreshes back off | 78,000; 91,000 after a longer warm-up | 782, 774 |

**Wrong guess:** that the lowest latency shows saturation. In an overloaded Go process some goroutines still run at once, so the
minimum stays low. With the last version, new connections fall from 14,000 to under 700 per second within 12 s.

The first detector broke failover: two nodes that returned from a pause answered late, and the next failure took over 1 s to notice.
The independent review found it. A late answer now counts only if no node answered promptly meanwhile.

## What remains

On a quiet host, 2,000 clients reach 161,000 and 173,000 writes/s, against 755,000 and 719,000. **The target of 80% is missed.** Each of
the 10,000 streams carries about 20 requests per second, so every request is a gRPC message in each direction, with four system calls
and their goroutine wakeups. That is 95 µs per write in the servers instead of 28, and about as much in the clients.

Batches of ten would need a request to wait about 150 ms for the others. A delay in proportion to the latency would get there only under
overload, and was not built. Processes that share one client do not pay this.

After the later caps on the backoff of probes (`client-failover.md`), three runs with 65,536 in flight gave 162,000, 147,000 and 150,000 writes/s, without errors.

## 2,000 clients on the new write path

2,000 clients on 45 nodes collapsed again, to 23,000 writes/s on one host. The runs below had servers and generator on 12 cores of a host with a load
average of 30 to 90. Each is a single run, so only large differences are results. No run gave a wrong answer.

| Part | Cause | Change |
|---|---|---|
| Servers | A node of a 45-node `dev` cluster took 1,867 connections on its client port | The other port's reserve is at most 64, which leaves 2,069 |
| Servers | A single worker polled 2,000 client sockets, so each acknowledgement of a peer waited for a round over them. The leaders then spread | Connections beyond the first 32 sockets go to separate loops |
| Client | Each slow call was alone in its shard, and caused its own probes, and connections to the followers | The shards of an undisputed leader share their probes. Pending dials cause no further ones |
| Client | A failed link redialed for ever, and a failed refresh of the routing tried every node twice a second | A link reconnects on demand. After `EMFILE` there is no dial and no refresh for 2 s |
| Client | Timeouts passed while the answers were unread in a process that was short of CPU | They grow with the lateness of the sweeps |
| Client | Sweeps cost 0.7 µs per waiting call every 20 ms, so their cost per request grew with the latency. They were up to 37% of the client's CPU | Their interval, and the delays of pings and probes, grow with the mean latency |
| Generator | 20,000 descriptors suffice for 9 leaders, but not for the 45 that a preload leaves. Opening 18,000 connections took the first 3 s | `bench` waits for concentrated leaders, and connects before the load |
| Generator | One goroutine sustains 80,000 requests/s for one client, but not when each request wakes another client | One generator per 20,000 requests/s |

Each row adds to the ones above it for the same load.

| Load | Version | Result |
|---|---|---|
| 15 nodes, 70,000 writes/s | Before | 11,500 writes/s, with 18,000 dials and 16,500 probes per second |
| | Timeouts follow the scheduling delay | 47,500 |
| | Shared probes, reconnection on demand, six generators | 67,100, at a p50 of 1.3 s |
| | Separate client loops | 70,400 at a p50 of 2.4 s, and in a second run 78,100 while the backlog drained |
| 5 nodes, one worker, 27,800 writes/s | Before | Spread leaders, p50 18 ms, p99 61 ms, 143 µs of server CPU per write and 123 µs of client CPU per request |
| | With separate client loops | One leader, 4.4 ms, 17 ms, 120 µs and 105 µs |
| 45 nodes, 40,000 writes/s, with the higher connection limit | All of the above | 900 writes/s |
| | Pending dials and `EMFILE` stop further dials and refreshes | 43,500, with 3,312 errors for lack of descriptors |
| | Connected before the load | 39,400 without an error, at a p50 of 0.5 s |
| 15 nodes, `services`, 70,000 writes/s | Two runs without the scaling by latency | 52,500 with spread leaders, and 69,700 at a p50 of 42 ms |
| | Two runs with it | 70,500 at 40 ms, and 70,200 at 22 ms |

**The target of 100 µs per write is missed.** With three workers per node it is 173 to 177 µs, of which one client also needs 152 to 162: most of it is small
replication batches, not clients. A socket write costs 30 µs in this virtual machine, with the receiver's protocol work and wakeup, and each request has one in each direction.

| Tried | Result |
|---|---|
| A client loop sleeps up to 500 µs between polls, so that nobody has to wake it | 119 against 120 µs per write, and 174 against 177 with three workers. Not taken |
| A client that is short of CPU holds a request for four times its scheduling delay | A quarter fewer messages and up to 9% less client CPU, but no lower latency. Not taken |
| A client without a descriptor for the leader forwards through a connected node | 35,000 of 60,000 writes/s, because connections to former leaders kept the descriptors. Not taken |

Sharing probes first made the failover from a node that sends but does not receive take 519 ms, which a simulation test caught. A shard that another had probed for did not
know that a search was in progress.

### Failover

After a leader fails, each client still probed once for every shard that it touched: 2,000 clients sent 270,000 probes. A shard without calls now tries the node that
another shard of that leader has found. Five nodes with three workers each served 20,000 writes/s from 2,000 clients, and the leader was paused for 3 s:

| Client | Probes per second | Write p50 and p99 over 6 s from about the pause, s | Errors |
|---|---|---|---|
| Before all changes above | 35,700 | 2.7, 8.0 | 43,381 |
| With them | 44,500 | 1.4, 3.5 | 0 |
| With the successor, two runs | 6,100 and 6,600 | 0.6, 2.2 and 0.7, 2.7 | 0 |

That is far from the 0.4 s of one client. The generator opened 8,000 connections meanwhile, on cores that it shared with the servers.

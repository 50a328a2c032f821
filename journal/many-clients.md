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

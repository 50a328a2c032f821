---
kind: measurement
area: performance
status: current
---
# The cost of unary gRPC and HTTP

## Problem

A `payments` request cost the servers 200 µs through unary gRPC and 278 µs through HTTP, against 20 on the stream.

The runs here have 5 nodes and the generator on one virtual machine with 8 vCPUs, and use `--rate 0 --keys 300000 --max-in-flight 1024`
for 8 s. There the three cost about 155, 175 and 20 µs.

## Profile

| Share of the servers' CPU | Unary | HTTP |
|---|---|---|
| The protocol's goroutines, with their system calls | 38% | 37% |
| Of that, the handler in this repository | 5% | 13% |
| Workers | 30% | 20% |
| Go scheduler | 10% | 14% |

The HTTP profile is of a run that the host disturbed. Three things make the difference, and none is in the handlers:

- Each request has its own gRPC stream or HTTP exchange, with headers, a goroutine and several wakeups.
- The rate is a sixth of the stream's, so fewer writes share an entry, a frame or a sync. The workers alone cost 40 µs per request. At a
  similar rate, 25,000 writes/s, the stream costs 133 to 148 µs per request too, because the cycles use whatever CPU is free.
- The driver acts as a caller without the Go client. It picks any node, so four requests in five are forwarded, and it gives each write
  an idempotency key, which is one more record.

## Changes

Server CPU in µs per request, three alternating runs each:

| Change | Interface | Before | After | Decision |
|---|---|---|---|---|
| Skip the local worker for 1 s after it names another leader | Unary | 149, 159, 156 | 139, 150, 126 | Taken: 24,200, 22,700 and 22,600 writes/s became 25,800, 24,500 and 28,900 |
| | HTTP | 179, 178, 172 | 163, 168, 153 | Taken: 20,100, 20,500 and 21,700 became 22,300, 22,000 and 24,200 |
| 512 goroutines for unary calls instead of 64, because stack growth was 4% | Unary | 139, 150, 126 | 137, 152, 135 | Not taken: no gain |

A stale hint costs one hop, because the router finds any leader, the local node included. Stale and follower reads always go to the
local node first.

## Not built

| Idea | Why not |
|---|---|
| Trimming the HTTP handler: query parsing, the timeout's context, `protojson` | At most 8% in all, below the noise of these runs |
| An HTTP server that is not `net/http` | It would remove a goroutine and some allocations per request, but not the system calls, and it gives up a hardened parser |
| Redirects in place of forwarding | Callers would have to follow them, and to reach every node |

A caller that needs the stream's cost has to batch, which is what the stream is for.

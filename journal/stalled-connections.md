---
kind: bug
area: overload
status: current
---
# Many stalled connections, and a blocked worker

## Probation for new connections

**Problem.** A node finds a stalled client only after it has held memory for 2 s. The tests had put 1,000 unread streams on one
gRPC connection, which one close removes. In the framed protocol each stream is a connection. With 1,000 of them on three nodes
that stopped inside a frame of 1 MB, the bytes that a good client released went to the next stalled one. It got about one message
per 2 s, and forwarded writes timed out.

**Choice.** Accounts are on probation until they have released some bytes, and share half of a budget meanwhile.

The mock test has 400 stalled connections, and a client with 100 large requests and 20 s of simulated time. The real one has 1,000.
Each real figure is one run on a shared machine.

| Variant | Mock, stalled senders | Mock, stalled readers | Real, stalled senders | Real, stalled readers |
|---|---|---|---|---|
| Before | 29 responses (gRPC) | 2 responses | Timeouts | 65 s |
| Half of the budget on probation | All by 2.6 s | 0 responses | 2.3 s | 49 s |
| Also no grant to a closed connection | All by 2.6 s | 0 responses | | |
| Also one grant at a time on probation (**chosen**) | All | All by 12.3 s | 2.2 s | 53 s |
| Instead of the last two, a fixed queue position on probation | All | 2 responses | 2.3 s | Forwarding nodes closed no connection in 60 s |

The wrong guess was that the newest waiter is the good client. A grant or a release moves an account to the newest position, so
closed and just-granted connections took that turn.

On real sockets, a new reader still waited until the node had found all stalled ones. See [stalled-readers.md](stalled-readers.md).

## A blocked worker

`io_submit` blocks on a frozen file system, and heartbeats come from the transport's ticker. In the simulation, writes waited for
the whole 8 s of a blocked worker. Now the ticker drops all connections, and refuses handshakes, after ten of its own ticks in which a
loop has neither waited nor served a socket. Stopping only the heartbeats would not do: other workers still send frames, and handshakes
run on goroutines. On a frozen ext4 loop device, every shard took writes again after 1.6 s.

---
kind: decision
area: monitoring
status: current
---
# The server's log output

## Problem

Go terminates a process whose write to standard error gets `EPIPE`, and `slog` holds its mutex during a write. With a closed pipe, or a full one, a server never got as far as `init`.

## Decision

The server ignores `SIGPIPE`, and one goroutine writes a queue of at most 1 MiB. The queue drops the newest line, because the first messages of an incident say most. The standard logger, gRPC's logger and the error message
before the exit use it too. Otherwise a failed node would block in its last message, and its supervisor would not restart it.

| Rejected | Reason |
|---|---|
| `O_NONBLOCK` on descriptor 2 | The flag is shared with every process that has the same pipe, and has no effect on a file of a stalled disk |
| Replacing descriptor 2 with an internal pipe | The trace of a panic would be lost, because nothing drains the pipe afterwards |
| A queue of a fixed number of lines | Lines with a stack trace have kilobytes |

A panic still writes directly, and blocks on a full pipe. Peers treat such a node as paused.

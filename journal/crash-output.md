---
kind: bug
area: monitoring
status: current
---
# A fatal error hung on a full standard error

**Found by** an independent check by a model, which sent SIGABRT to a node whose standard error was a full pipe. The process neither served nor exited, so no supervisor restarted it.

**Cause.** The Go runtime stops all goroutines, and then writes its trace to descriptor 2 with blocking writes.

**Fix.** On Linux the server opens the pipe again as non-blocking, and makes that descriptor 2. Log messages keep the original descriptor.

**Rejected.** `debug.SetCrashOutput` only adds a second output. `O_NONBLOCK` on the inherited descriptor would fail the writes of every process that shares it. A file as descriptor 2 would hide the trace from the supervisor.

**Cost.** The part of a trace that does not fit in the pipe is lost, also if its reader is merely slow.

**What remains.** A socket, such as that of journald, cannot be opened again, nor can another user's pipe. Those got [a relay](crash-relay.md) later. A stopped terminal still blocks.

**Test.** `TestServer_ExitsAfterAFatalErrorWhileItsPipeIsFull`.

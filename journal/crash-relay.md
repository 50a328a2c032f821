---
kind: bug
area: monitoring
status: current
---
# A fatal error hung on a full socket

**Found by** an independent check by a model. After SIGABRT, a node whose standard error was a full socket neither served nor exited.

**Cause.** The [fix for pipes](crash-output.md) opens standard error again as non-blocking. That is impossible for a socket, such as that of journald, and for another user's pipe.

**Fix.** In those cases descriptor 2 becomes a non-blocking pipe of 1 MiB, which a child process copies to the real standard error. The child ignores the signals of a supervisor, and exits at most 1 s after the node.
Log messages keep the original descriptor, so nothing but a trace depends on the child.

| Rejected on paper | Reason |
|---|---|
| A goroutine that copies | The runtime has stopped it before it writes the trace |
| `SO_SNDTIMEO` | It changes the socket for every process that shares it, and each of a trace's many writes would wait |
| Replace descriptor 2 while the socket is full | The trace itself can fill the socket |
| A kernel timer that kills the process unless it is reset | It would also kill a paused node |

**Cost.** One more process, with 2.4 MB of anonymous memory. A trace is lost if that process was killed, and its end can be lost if the node is process 1 of a container. If the child cannot start, the output blocks as before.

**Tests.** `TestServer_ExitsAfterAFatalErrorWhileItsSocketIsFull` and `TestServer_WritesTheTraceOfAFatalErrorToItsSocket`.

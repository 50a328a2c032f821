---
kind: bug
area: overload
status: current
---
# Connections that read nothing delayed other clients' large reads

**Found by** an independent check by a model. 1,000 connections each requested 1 MiB eight times and read nothing. Then 19 of 20 reads of another client failed at their deadline of 5 s.

**Cause.** The kernel's send buffer took several whole responses of each connection. Each released its memory, which counts as progress and moves a connection ahead of new ones.

**Fix.** On Linux, client sockets have a `TCP_NOTSENT_LOWAT` of 128 KiB. A write then waits as soon as the client's window is closed. No read failed in five runs.

**Rejected.** A small `SO_SNDBUF` would also limit the bytes in flight, and so the throughput over long distances.

**Cost.** A large response takes more system calls, which was not measured. A node still needs 2 s to recognize a stalled reader, so a new one can wait for a few such rounds.
The kernel also no longer takes a whole response at once, so the HTTP transfer limit of 30 s and the drain of 2 s now cut off slow readers. An independent check by a model saw that for 1 MiB at 25 KB/s, and at 150 KB/s during a stop.

**Test.** `TestAccept_BuffersNoLargeResponseForAClientThatReadsNothing`.

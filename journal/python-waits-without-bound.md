---
kind: bug
area: clients
status: current
---
# Python's client hung at exit, after a fork and in a signal handler

An independent check by a model found six hangs or outages. A feed's cleanup waited for the daemon thread during finalization. A child waited for its parent's thread, or ran a whole connect before its
call's timeout started. `close` in a signal handler took a lock that the interrupted call held. Python 3.11's `wait_for` discarded a consumer's cancellation. And no host name resolved once the main
thread had returned, because the default executor then refuses work.

`RouterThread` now has no lock. An `RLock` would have left the interrupted call scheduled on a closed loop. Each wait checks every 0.5 s that the thread can still run, and `close` waits 1 s at most.
A child builds its router from the parent's routing, without I/O, and continues a feed from its last cursor. Names resolve on daemon threads.

Tests: `ProcessTest` and the feed's tests in Python's `lifecycle`, which also closes the client in every function of a call.

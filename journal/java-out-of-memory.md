---
kind: bug
area: client
status: current
---
# After an OutOfMemoryError, a Java feed skipped a batch and calls failed for a minute

An independent check by a model filled the heap for a moment, and went on.

| How it showed | Cause | Fix |
|---|---|---|
| A feed had 3,200 to 5,500 of 20,001 changes | The frame was consumed, and the cursor advanced, before the batch was built. Only an `IOException` ended the connection | The cursor advances last, and a read after an incomplete one reconnects |
| All calls to a node timed out for 56 s | The writer thread had died, and an idle connection counts no silence | A thread that fails sets a flag, and the next tick closes the connection |

Both fixes only set a flag, because a handler that closes anything can itself run out of memory. For the same reason, a tick completes an interrupted `close`, and the router releases its lock whatever else fails.
Python's feed skipped nothing, but by its code would have raised the same `MemoryError` at every read. It now reconnects, which has no test. Node already did.

`TestJavaFeed_SkipsNoBatchAfterItsHeapWasFull` covers the feed. The workload `calls` of its program makes 20 spikes beside 16 threads. It failed without the fix, and the script that found the bug passed 40 spikes with it.

**Not fixed.** That workload still failed twice in at most ten runs, so it is no test. Once, a protobuf class had run out of memory in its initialization, and its `NoClassDefFoundError` ended the timer. The timer now catches that, but the class stays unusable.
Once, threads waited for ever for the router's lock, which had no owner. The likely cause is an allocation within the `ReentrantLock` of Java 17. No fix was attempted for that.

---
kind: bug
area: overload
status: current
---
# The handler queue refused requests while it drained after a pause

**Found by** an independent check by a model, and shown in a test of the queue alone.

**Cause.** Four late rounds started the refusals, even if each had half of the delay of the previous one. The backlog of a long pause takes more rounds than that.

**Fix.** A round whose delay is an eighth below that of the first late round begins the count again. A lasting overload has a steady or rising delay. A round takes as long as its delay,
so a queue that falls by less in three rounds belongs to a node with under 5% of its capacity to spare.

**Cost.** Noise can begin the count again, but each time needs a lower delay, so that ends. Once refusals have begun, nothing has changed.

**Test.** `TestHandlerQueue_RefusesNothingWhileItDrainsAfterAPause`.

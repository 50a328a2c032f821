---
kind: bug
area: retries
status: current
---
# A node without cluster time dated a call by its wall clock

**Found by** an independent check by a model, on processes with an adjustable wall clock. Format version 4 has it.

**How it showed.** A node whose wall clock was 10 minutes ahead restarted while the majority was paused. It took the repeat of a credit within a retention of 15 s, and was paused until the result had expired. The credit applied twice.

**Cause.** Until a node knew cluster time, it used its wall clock for retry deadlines, and gave it to the Go client for the same purpose. I had assumed that the shard refuses a wrong deadline, but it accepts one that is up to an hour ahead.

**Fix.** The node uses the time 0 meanwhile, and so does a Go client whose routing is tentative. The shard refuses that deadline and tells its own time, from which the node or the client dates the call by its age, as after a step of cluster time.
Clusters below format version 3 check no retry deadlines, and keep the wall clock.

**A mistake on the way.** I first sent the time 0 in the routing too, and renewed only a call without an unanswered attempt. Another independent check by a model showed two failures: the client of format version 1 cannot renew
its sessions, and a crash during the first attempt ended a call as unknown. The routing has the wall clock again. An attempt that is dated 0 cannot have applied, so its call is renewed in any case.
A third check showed that a relay hides the shard's time after it has lost an attempt, so the Go client then repeats the undated attempt.

**Cost.** Such a call takes one more round trip. Clients of earlier releases still use the wall clock.

**Test.** `TestNodeWithoutClusterTime_DatesNoCallByItsWallClock`. The check's script now ends with a balance of 100 instead of 200.

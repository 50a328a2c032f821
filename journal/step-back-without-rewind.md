---
kind: bug
area: retries
status: current
---
# A call from before a step back applied again

**Found by** an independent check by a model, on processes with an adjustable wall clock.

**How it showed.** The command line dated an increment while cluster time was 10 minutes ahead, and was paused. All nodes restarted with correct clocks, and a repeat applied the increment with a retention of 10 s.
The command resumed after that result had expired, and applied it again.

**Cause.** Only a rewind made a shard refuse such a deadline. A shard that had no entry at the wrong time logs none after a start of all nodes, and it accepted any deadline up to an hour ahead.

**Partial fix.** An attempt that finds no result is refused if its deadline dates the call more than 20 s into the future, unless a rewind explains that. A call without an unanswered attempt is then renewed by its age.
The check's script ends with the counter 1.

**Cost.** A call with such a date and an unanswered attempt ends as unknown.

**Test.** `TestCall_DatedBeforeAStepBackWithoutARewindIsRefused`.

## What remains

The wrong deadline looks right to the shard for the grace period and 20 s before it passes. An attempt that arrives then applies again if the result has expired, which needs a retention below the step.
The script showed that with a step of 75 s. It passes since attempts carry [their age](call-age.md), which also names the remaining cases.

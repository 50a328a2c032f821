---
kind: bug
area: retries
status: current
---
# A clock that was a few seconds ahead let a repeat apply again

**Found by** an independent check by a model, on processes with an adjustable wall clock. Format version 4 has it.

**How it showed.** A node whose steady clock was 8 s ahead lost its peers, took the repeat of a credit 2 s before the end of its retention, and was paused until the result had expired. The credit applied twice.

**Cause.** A record was kept exactly until the retry deadline of a call that starts at the end of its retention. A node or client dates that deadline by its own cluster time,
and the shard compares it with the time that a majority of its voters has reached. Each can be 10 s from the median.

**Fix.** A record, and a decline whose grace period starts again, is kept for 20 s more. The record's version already names the time that follows its retention, so earlier releases read it correctly.

| Rejected option | Reason |
|---|---|
| Refuse attempts 20 s before their deadline | It leaves 10 s of the shortest deadline for elections and stalls |
| No cluster time on a node without peers | The two times also differ while voters are down, and in the Go client |

**Cost.** A key is free 20 s later. Records that an earlier release has written have no such margin.

**Tests.** `TestRepeat_DatedByALaterClockIsNotAppliedAgain`. The tests that wait for a record to expire wait 20 s longer, and check the same boundaries. The check's script now ends with a balance of 100.

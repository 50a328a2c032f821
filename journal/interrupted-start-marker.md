---
kind: bug
area: consensus
status: current
---
# A crash during a start discarded the marker

**Found by** an independent check by a model, on five processes and with signals only.

**How it showed.** Two nodes were down. A third was killed as soon as its start had changed the log's control file. After its next start no shard had a leader, although no machine had rebooted. No answer was wrong.

**Cause.** `logstore.Open` makes a new boot durable, and the marker follows only once it returns. After a crash or an error in between, the marker was two boots behind, which looks like a run without this marker.

## The safety argument

The marker must never accept a log that lacks something which this store has acknowledged or voted for. The existing rule accepts a log whose last boot is the marker's, at the marker's offset or later.

The marker now also stores the random ID of the next boot, before the control file gets it. A start moves the marker to the log's last boot if all of these hold, and then applies the existing rule unchanged:

1. The last boot has the stored ID.
2. The boot before it is the marker's, by number and ID, and reached the marker's offset.
3. The last boot ends at the offset of the one before it.

- By 2, the existing rule would have accepted the log that the interrupted start had opened.
- By 1, the last boot belongs to a process with this marker. Any other process draws another ID, and no process continues a boot.
- That process did not reach `StartBoot`, or the marker would name its boot. It therefore had no transport and no worker, and has acknowledged nothing.
- By 3, the log has neither gained nor lost a shard frame since. The move never lowers the marker's offset.

So the marker ends where the interrupted `StartBoot` would have put it, and no state is accepted that a crash one instruction after that call would not leave. That includes the directory that then runs on another machine and
returns as an old copy, which [a witness reveals](old-disks.md). Each start repeats the step, so any number of interrupted starts keep the marker. A crash between two of the marker's stores makes its number and ID disagree, which discards it.

The ID is the last field of the mapped file, so an earlier release reads the rest as before. Such a release leaves a stale ID, which 2 makes harmless.

**Rejected:** accepting every boot without a shard frame. A copy that was taken at the start of a run on another machine looks the same.

**Cost.** Eight bytes, and one store per start.

**Tests.** `TestPrepareBoot_KeepsEvidenceOnlyThroughItsOwnInterruptedStarts` has a case for each condition, with a mutation each. `TestCrashDuringStart_KeepsABareMajorityServing` crashes a node at each of the first 16 changes of its log after a start.

---
kind: bug
area: damage
status: current
---
# A repaired voter that had missed only writes completed no bare majority

**Found** as the cost of [the fix for repaired old disks](repair-admits-old-disk.md), and shown by its script.

**How it showed.** X was rebuilt while all five nodes ran. R stopped, missed five writes and got an unreadable state. Two other nodes failed. R was repaired, but three of five voters had no leader.

**Cause.** R could not read its own membership version, so the repair assumed that the skipped entries had changed it, and discarded the marker.

**Fix.** The repair reads the entries from R's commit index to the installed state from a peer's log. If none has a membership, the marker stays. Any failure discards it, as before.
Storing the index of the last change would need no reads, but earlier releases do not maintain it.

**Why it is safe.** The peer first returns the state's own entry, which is committed. By log matching, its earlier entries are then the committed ones, and they cannot change between two reads.
R's entries up to its commit index are committed too. So R's log has every membership up to the state, which is the condition under which the marker already stayed.

**Cost.** Such a repair reads up to 64 batches of about 512 KiB from each peer that it tries, for at most 10 s in all, outside `--snapshot-rate`.

**Tests.** `TestRepairedReplica_ThatSkipsNoMembershipCompletesABareMajority/later_membership_and_shorter_log` fails without the fix. The mutation `marker_outlives_skipped_membership` ignores the entries' types.

## A missed membership change

R still waited if it had missed a membership entry, although an intact R would have used its [absence](missed-removal.md). That counts only relative to the version that R has applied, which is in the unreadable state.
The first skipped membership entry tells that version: a change raises it by one, and a poll's result keeps it. The marker now stays if the installed state has a polled absence of R that reaches back to that version,
and R's log has all its boots. That is the test of an intact replica, in one function for both. The repair reads only up to that entry, and nothing if the absence reaches back to a version that R is known to have.

`TestRepairedReplica_WithAnAbsenceCompletesABareMajority` fails with the mutation `repair_ignores_absence`. The original script passed twice.

## Truncated logs

With an unreadable state, R still waited if the entries after its commit index were truncated, or exceeded the bound before the first membership entry. An independent check by a model showed that with 50 MiB of missed writes.

| Option | Result |
|---|---|
| A version and an index in the membership and in each absence | A shard would have none until its first change after the upgrade, and every status would carry them |
| **The applied state lists the index from which its replica has had each version** | Chosen. A replica that has no such list begins one at its applied index |

The list keeps the current version, the previous one, and those at which an absence begins. The marker stays if the installed state lists a sufficient version at or before R's commit index.
R's entries up to there are the committed ones, so its log has that version. That is the conclusion of the reads above, and a later index than the true one only discards more markers.

**Cost.** About ten bytes per listed version in each applied state, from format version 6 on. The reads remain for format version 5, and for a replica that has been down since before the upgrade, which can still wait.

`TestRepairedReplica_BehindTruncatedLogsCompletesABareMajority` replaces the script, and fails with the mutation `repair_ignores_membership_starts`. `marker_outlives_later_membership_start` ignores R's commit index.

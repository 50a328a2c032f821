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

## What remains

With an unreadable state, R still waits if the entries after its commit index are truncated, or exceed the bound before the first membership entry. `test/repro/repaired_voter_blocks_majority.py` now shows that case.
A pair of a version and an index in the membership and in each absence would end it, except after changes by earlier releases. That was not built.

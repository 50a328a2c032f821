# A restart lets a voter's removal pass beside full disks

**Found by** an independent check by a model, on real processes, in three of three runs.

**How it showed.** Two of five disks were full, so the removals of `set-replicas 3` waited. A third node then restarted, and afterwards 7 of 32 puts got `disk_full`.

**Cause.** A leader removes voters freely if its shard already lacks space, and it counts only live voters for that. While a voter with space is down, the shard seems to lack it.

**Not fixed.** No fix has been tried. One would count a disconnected voter as having space, except where the removed voter becomes a placeholder, because a rebuild beside a full disk must proceed.

**Test.** `test/repro/restart_permits_removal_beside_full_disks.py` is an expected failure.

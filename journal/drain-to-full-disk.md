# A drain ignores its timeout while a destination's disk is full

**Found by** an independent check by a model, on real processes. Release 504bdeb has the bug too.

**How it showed.** One of seven disks was full, and another node was drained. One move waited for the full node, and the command with `--timeout 10s` still ran after 50 s. Without the full disk, it ended in 3 s.

**Likely cause, by reading.** `WaitForMoves` counts received snapshot bytes as progress, and every failed installation adds to them. The planner does not check free space, so it keeps that destination.

**Not fixed.** No fix was tried. The command could count only the bytes beyond a replica's furthest earlier attempt.

**Test.** `test/repro/drain_to_full_disk_ignores_timeout.py` is an expected failure. It depends on timing, and showed the bug in two of four runs.

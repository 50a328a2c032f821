---
kind: bug
area: space
status: current
---
# A drain ignores its timeout while a destination's disk is full

**Found by** an independent check by a model, on real processes. Release 504bdeb has the bug too.

**How it showed.** One of seven disks was full, and another node was drained. One move waited for the full node, and the command with `--timeout 10s` still ran after 50 s. Without the full disk, it ended in 3 s.

**Cause.** `WaitForMoves` counted received snapshot bytes as progress, and every failed installation adds to them. The planner does not check free space, so it keeps that destination.

**Fix.** The bytes of a node below its reserve do not count as progress. The move still waits for space.

**Cost.** The command can time out during a long copy that a node just below its reserve still accepts. The copy continues.

**Limit, by reading.** A destination that has space until each transfer fills it still shows progress during each attempt.

**Test.** `TestCountSnapshotBytes_OmitsFullDisks`. On real processes, the command outlasted its timeout in three of four runs without the fix, and in none of seven with it.

---
kind: bug
area: overload
status: current
---
# A slot that became hot forgot the age of its slowdown

**Found by** the gate: `TestSubmit_RefusesInASlowdownOnlyAfterHalfOfTheShortestTimeout` failed with `REPLAY_SEED=0`, and passed 30 runs without the replay overlay.

**Cause.** The controller of the hot slots adopts the age of the node's growth. If its first interval ended before its first request, that empty sample ended the growth.
The wait behind the earlier requests then counted as a stall, so a slowdown of 12 s had an age of under 10 s, and started no credits.

**Fix.** An adopted growth takes its first sample only with a result, as after a stall. The test then passed with the seeds 0 to 39.

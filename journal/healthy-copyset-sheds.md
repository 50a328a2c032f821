---
kind: bug
area: overload
status: current
---
# One overloaded copyset made clients shed requests for healthy ones

**Found by** an independent check by a model. The same clients overloaded one copyset, while the leader of another was paused for 200 ms every 1.5 s. That one refused 0.14 to 0.33% of a load far below its capacity.

**Cause.** A client with credits from any node set `has_credits` for all nodes. Each then took 50 ms of latency for the arrival of an overloaded node's leaders, and skipped its rules for stalls.

**Fix.** The field is gone from the protocol and the four libraries, and a node follows [one rule](one-admission-rule.md). The script then had 0 refusals of 250,000. So had the old build in the one run beside it, so the evidence is the removed path.

**Test.** `TestController_RefusesNothingOnAHostThatPausesAndStealsCPU`.

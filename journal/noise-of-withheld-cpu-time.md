---
kind: bug
area: fleet
status: current
---
# Leaders kept moving if all hosts withheld CPU time

**Found in** the [planner's model](leaders-by-capacity.md): with 40 to 50% withheld on all hosts, 54 to 140 of 165 leaders moved per minute.

**Cause.** A node's *steal factor* is the cube of its slowdown, and is compared with its peers' median. The noise of that ratio grows with the common level. Beside peers at 50%, a sample of 70% gives 4.6, while 14% beside 10% gives 1.15.

**Fix.** Above a median factor of 1.5, the ratio is raised to the power of 1.5 over that median. Hosts that withhold up to an eighth are compared as before.

**What failed.** The power of 1 over the median, at every level, left 19 to 37 leaders on two nodes that lose a quarter of their CPU time, where the test allows 15.

**Cost.** Beside hosts that withhold much, a worse one must differ by more. Its latency still counts in full. This too was run only in the model.

**Test.** `TestShares_IgnoreCPUTimeThatAllHostsWithhold` has no move in ten minutes at 15 to 50%, and the leaders still leave a host that then withholds 80%.

**What remains.** That holds for the test's three seeds. [An independent check by a model](loosened-tests.md#the-edits-since-992f56b7) ran 24 others: none moved a leader at 15 or 30%, and one moved 35 or 36 at each of 40 and 50%.
No further fix was attempted. `TestExpectedFailure_SharesIgnoreAnyNoiseOfCPUTimeThatAllHostsWithhold` shows it.

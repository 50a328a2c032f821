---
kind: check
area: testing
status: current
---
# The test of a repeated vote intercepted another sync

**Found by** CI. `TestVote_IsNotRepeatedInOneTermAfterPowerLoss` failed before its power loss, because the voter's term had not risen.

**Cause.** The test cut the candidate's link at the voter's next log sync, which it took for that of the vote. An unrelated sync sometimes came first, so the request for the vote never arrived.
The first guess was a regression of the change to pre-votes. But 504bdeb failed with 4 of 200 values of `REPLAY_SEED`, and the new code with 3 of 60, among them the one that CI uses.

**Fix.** The test cuts the link at the first sync after the voter's term has risen. Its faults and assertions are unchanged, and 300 of 300 values pass. The product did not change.

---
kind: bug
area: identity
status: current
---
# A late answer made the controller replace a store that had returned

**Found by** fault seed 609413. A node ran with an empty directory during a partition, and then with its own again. The cluster was healthy when the controller adopted the empty directory, 2 s after that was gone, and condemned the intact store. No write was lost.

**Cause.** An answer that misses its round counts in the next one. An idle controller starts that 3 s later, and does not poll that node again first.

**Fix.** A late answer from an empty or damaged directory is evaluated at once. Discarding it was rejected, because a node behind a slow link would never be adopted. The plan is still read after the poll, as the planner requires. The seed passes with only this change.

**Cost and limit.** Such an answer causes one more read of the plan. A store that returns while the adoption is being committed can still be rebuilt.

**Test.** `TestAdoption_UsesNoAnswerFromBeforeTheStoreReturned`, with the mutation `late_poll_replaces_store`.

---
kind: bug
area: transactions
status: current
---
# A decline across shards hid an overflow

**Found by** an independent check by a model, whose checker of serializability rejected a history near the limits of int64.

**How it showed.** An increment of 5 with `max` 9223372036854775804 ended as `condition_failed`. At its instant the counter was 9223372036854775803, so `overflow` was right. Nothing was applied either way.

**Cause.** A part that declines keeps an escrow claim under which its increment keeps exceeding the bound. That claim was open on the far side, so other increments could take the counter to where the sum overflows.
The property test of `NegateBounds` had the same omission in its model.

**Fix.** The claim also has the bound at which the sum overflows. An increment that would pass it waits for the decline. Stored intents already have both bounds.

**Tests.** `TestNegateBounds_AdmitsNoIncrementAfterWhichTheDeclinedOneOverflows`, and the corrected property test. Both fail without the fix.

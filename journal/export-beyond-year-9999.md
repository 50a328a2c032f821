---
kind: bug
area: backup
status: current
---
# An export had an expiry that no import accepts

**Found by** an independent check by a model, from reading, and then confirmed on real processes.

**How it showed.** An idempotency record was imported with the expiry `9999-12-31T23:59:59.999Z`, and all nodes were paused for 4 s. The next export had the year 10000, and its import stopped at that line.

**Cause.** An outage postpones the expiry of an idempotency record. Data records keep their instant, and retentions are at most 100 years, so only an edited import leads here.

**Fix.** The export writes at most the end of the year 9999. **Test.** `TestAppendLine_WritesNoExpiryBeyondTheYear9999`.

**A wrong guess** of the same check was that an export or import loses or doubles the [margin of 20 s](calls-dated-by-a-later-clock.md). The exported instant includes it, and the import keeps that instant:
20.05 s before and after, on real processes. `TestRepeat_DatedByALaterClockIsNotAppliedAgainAfterAnImport` checks both sides of it.

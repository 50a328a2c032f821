---
kind: check
area: testing
status: current
---
# The store's label failed the test that lists its files

**Found by** an independent check by a model, which ran `TestEngine_WritesNoWALFileAndNoUnflushedValue`.

**Cause.** That test fails for any file that it does not know, and the commit that added [the labels](subdirectory-of-another-store.md) did not list `store-ID` there.

**Fix.** The list has that name. The file is empty, so it can hold no record.

---
kind: bug
area: backup
status: current
---
# `export X` deleted an existing `X.lock`

**Found by** an independent check by a model, from the code.

**Cause.** `export`, `import` and `cert` lock a file beside their output, and remove it afterwards. They took any file of that name for the lock of a command that had crashed.

**Fix.** A lock is always empty, so they refuse a file with content.

**Test.** `TestAcquireTemporaryLock_KeepsAFileWithContent`.

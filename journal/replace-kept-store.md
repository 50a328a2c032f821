---
kind: bug
area: recovery
status: current
---
# `node replace` succeeded for a kept store

**Found by** an independent check by a model, from the code.

**Cause.** The command accepted the directory's location, and did not ask whether the controller would erase a store that `recover` had declared lost. The node stayed `damaged`.

**Fix.** The command fails with the reason and the remedy that `status` shows. It still erases no kept store.

**Test.** `TestAcceptReplacement_FailsForAKeptStore`.

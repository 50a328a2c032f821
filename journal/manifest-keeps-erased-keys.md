---
kind: bug
area: storage
status: current
---
# An erased key outlasted a restart in the manifest

**Found by** an independent check by a model, which saw the key's name in an old manifest until the second restart. The documentation says the first.

**Cause.** A manifest has the bounds of every table since its creation. Pebble writes a new one only with its first change after a start, and then keeps the previous one for debugging. Its option for that number takes 0 as 1.

**Wrong guess.** That `pebble.Open` writes the new manifest, so that deleting the earlier ones would do. The test still failed: an idle node kept the key over any number of restarts.

**Fix.** `Open` flushes Pebble's empty memtable, which makes it write a new manifest, and deletes the earlier ones. On a full disk it omits the flush, because a start matters more.

**Cost.** A start writes the manifest and its copy, which the first flush did before.

**Test.** `TestOpen_LeavesNoManifestWithAPurgedKey`.

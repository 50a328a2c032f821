---
kind: bug
area: damage
status: current
---
# The page cache hid damage from the check before an erasure

**Found by** an independent check by a model, from the code of the [previous fix](verification-misses-cached-damage.md).

**How it showed.** Three nodes ran on loop devices. Each image got a flipped bit in another record, whose file was cached. `set-replicas 1` erased two replicas, and the third could not read its record once the pages were evicted.
That held for a table and for an unflushed log entry.

**Cause.** The check read the files through the page cache.

**Fix.** It reads them with `O_DIRECT`, as do `inspect` for tables and the reread of a table after an I/O error. A cached copy would otherwise end that error, and the check would fail for ever without a repair.

**Rejected.** `POSIX_FADV_DONTNEED` is shorter. But it skips a page that another read holds at that moment, and it discards what may be the last intact copy.

**Cost.** Those reads reach the device, in units of 256 KiB for tables.

**Limit.** macOS and file systems without `O_DIRECT` still read their cache, and no read bypasses the cache of a device or hypervisor.

**Test.** `TestSetReplicas_FindsDamageThatThePageCacheHides`, with the mutations `replicas_removed_after_reading_cached_log` and `replicas_removed_after_reading_cached_tables`. It needs root.

---
kind: bug
area: time
status: current
---
# The expiry delay of a recovery applied in undocumented cases

**Found by** an independent check by a model of [the fixed expiry delay](recover-after-replacement-shortens-ttl.md), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A lease of 1 s lasted 11 s, although the shard's only earlier TTL was deleted before the recovery, or it had only idempotency records of an earlier release. | The bounds in the applied state never fall, and can cover idempotency records. | `recover` [reads the data records](old-backup-has-no-expiry-delay.md). The lease lasted 1.1 s. |
| An imported line whose `expires_at` had passed was readable. | The shard compared it with its delayed time. | The leader logs such a put with the entry's time as its expiry, so it is absent at once. |
| A cluster that was restored from a backup of a recovered one kept the delay. | The backup can have TTLs that need it. | This is intended, and the manual now says so. |

**Wrong guess.** The first fix of the import changed only puts with an imported version. A line without a version is an ordinary put, so the script still failed.

**Tests.** `TestReadSourceExpiries_NeedsNoBoundsInTheState` and `TestImportedPut_IsAbsentIfOnlyAnExpiryDelayWouldKeepIt`.

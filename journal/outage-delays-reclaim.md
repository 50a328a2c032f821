---
kind: bug
area: space
status: current
---
# An outage kept full disks full after their records had expired

**Found by** an independent check by a model, on real processes.

**How it showed.** Records with a TTL filled three disks, and two nodes were down for 39 s, until all had expired. Puts were refused as `disk_full` for another 41 to 46 s.

**Cause.** The expiry histogram filed every record by retention time, which stands still while a shard cannot answer. Data records expire by deadline time, so each outage delayed their rewrite by its length.

**Fix.** The histogram has one set of buckets for each clock. The state key still has one list in retention time, in which buckets of data records have even times. Earlier releases write only odd ones, and read both as before.
After a rewind, the buckets up to the time that it left count as expired. I first moved them to retention time instead, which counted live records too early.

Shifting all buckets by the outage was rejected. Idempotency records would count too early, and their rewrite would free nothing and forget them.

**Cost.** Up to twice the buckets in a state key. Buckets that an earlier release has written keep the old delay.

**Tests.** `TestExpiry_AfterAnOutageReclaimsEachKindOfRecordByItsOwnClock` and `TestExpiryHistogram_CountsRecordsThatExpiredBeforeARewind`.

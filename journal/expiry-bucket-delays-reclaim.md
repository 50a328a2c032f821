---
kind: bug
area: space
status: current
---
# Full disks stay full until an expiry bucket ends

**Found by** an independent check by a model, beside [the delay by an outage](outage-delays-reclaim.md). Without any fault, records with a TTL of 560 s kept the disks full for 38 s after their expiry.

**Cause.** A rewrite starts once the expiry histogram counts enough expired bytes, and a bucket counts only at its end. Its width is the largest power of two in milliseconds that is at most 1/16 of the remaining lifetime at the flush, and at least 1,024 ms. That is 70 minutes for a TTL of 24 hours. A bucket never becomes narrower, because it does not record when its bytes expire.

**Not fixed.** No fix was tried. Narrower buckets would enlarge the state key of every flush. Counting a bucket from its start would begin rewrites that free nothing.

**Test.** `test/repro/expiry_bucket_keeps_disks_full.py` is an expected failure.

---
kind: bug
area: time
status: open
---
# A start without the late minority ends its TTLs early

**Found by** an independent check by a model, on real processes, after the fix for [a late minority](late-minority-starts-ttls-early.md).

**How it showed.** Seven nodes stopped for 14 minutes. The three of one shard booted with the time of their stop, took a put with a TTL of 5 minutes, and stopped again.
The other four started with right clocks. When the three returned, the record was gone, within a minute of its put and without `accept-clock`. It survived if all seven started together, or if the outage was 8 hours.

**Cause.** Only the three have stored the flag of early TTLs. The four believe their wall clocks and confirm that time, which the three then follow.

| Option, not built | Cost |
|---|---|
| Believe no wall clocks while most nodes of a shard are absent | A staggered start after a short stop would often await `accept-clock` |
| Refuse TTLs until most wall clocks are known | A shard would need most nodes of the cluster after every start |

No fix was attempted.

**Test.** `test/repro/absent_late_minority_ends_ttls.py` is an expected failure.

---
kind: bug
area: retries
status: current
---
# A repeat within its retention ended as unknown

**Found by** an independent check by a model, with a history checker and clocks up to 9 s apart.

**How it showed.** Two of five clocks were 8 s ahead, and two correct nodes failed. A declined debit with a retention of 10 s was repeated after 4 s, and got `session_expired` instead of its decline.

**Cause.** The shard compared the call's start with the end of the retention. The caller's clock dates that start, and can be 20 s ahead of the shard's time.

**Fix.** No call starts after the present, so the comparison subtracts up to 20 s by which it seems to. That is safe: while the retention lasts, every transmission so far has a retry deadline
of at most a grace period and 20 s after its end, and the record lasts that long. A record of release 651ab25 lacks those 20 s, so such a repeat also runs `extendGrace`.

**Cost.** Such a repeat stores its record again, also on a full disk, as does any decline that starts its grace period again. That is one record per attempt, in the last 20 s of a retention and until the
retry deadline. Omitting the write would let a declined call apply.

**Test.** `TestRepeat_DatedByALaterClockGetsItsDeclineWithinTheRetention`.

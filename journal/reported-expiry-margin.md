---
kind: bug
area: time
status: current
---
# The manual understated the margin of a TTL

**Found by** an independent check by a model: under faults, three reported expiry times were 36 to 54 ms later than the 0.01% of `docs/api.md` allows.

**Probable cause.** While the leader's steady clock is behind its wall clock, the margin is [that difference, up to 0.1%](slew-shortens-ttl.md). For the check's TTL of 60 s, that is at most 54 ms more.
Two further runs, with 84 faults and 1,293 observations of an expiry, had none that was over 4 ms late.

**Fix.** The margin keeps a TTL from ending early, so it stays. `docs/api.md` now names it, and the difference between the clocks, which only `docs/architecture.md` had.

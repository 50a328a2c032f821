---
kind: bug
area: time
status: current
---
# An aborted start invalidated the clock leads

**Found by** an independent check by a model. The bug was never released.

**How it showed.** Two steady clocks and all wall clocks were 8 s ahead. The other three nodes rebooted, and their first start was killed once the store was open. A TTL of 20 s lasted 12.2 s.

**Cause.** The [clock leads](restart-advances-clock.md) counted only in the boot after the one that stored them, because an earlier release may have run in between.
A start stored them half a second after its replay, so one that ended sooner looked like such a release.

**Fix.** A start gives current leads its own boot number before the log records that boot. The leads count in the boot that they name and in the next one, so a crash on either side of the log's write keeps them.

**What remains.** If the disk refuses the file for a whole run, the next start needs the wall clock to confirm the leads, which was [fixed later](full-disk-clock-leads.md). If a start ends between the two writes and an earlier release runs next,
the leads count once after that run. They then yield a time that the node had before it.

**Cost.** One small synced write per start, if the clocks differ.

**Tests.** `TestTTL_IsNotShortenedByAnAbortedStartAfterAReboot` and the mutation `aborted_start_invalidates_clock_leads`.

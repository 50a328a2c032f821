---
kind: bug
area: time
status: current
---
# An unreadable block of the clock leads stopped every start

**Found by** a model that read [the previous fix](full-disk-clock-leads.md). The bug was never released.

**Cause.** A start replaced a damaged `clock-leads`, but failed if reading it returned EIO.

**Fix.** EIO counts as damage. The start writes a new file without leads before the log records its boot, so outdated leads cannot return. It still fails if that write returns EIO.

**Cost.** A transient read error loses the leads, as damage to both slots does.

**Test.** `TestClockLeads_AreReplacedByAStartThatCannotReadThem`.

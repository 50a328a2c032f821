---
kind: bug
area: space
status: current
---
# A full disk lost the clock leads

**Found by** the author of [the previous fix](aborted-start-clock-leads.md), who listed it as a limit without reproducing it. The simulation then showed it, and a second case.

**How it showed.** Two steady clocks and all wall clocks were 8 s ahead. The other three nodes rebooted, ran for 3 s with no free space, and rebooted again. A TTL of 40 s lasted 32.1 s.
If their disks were already full while the clocks diverged, one reboot advanced cluster time by 8.0 s.

**Cause.** Each update of `clock-leads` wrote a new file, and a failure was only logged. The log records a boot without free space, so the file named an outdated boot, or lacked the leads.

**Fix.** Every start creates the file if it is missing, with two slots that later updates overwrite in place. A start that cannot renew the file, or [replace an unreadable one](unreadable-clock-leads.md), fails before the log records its boot, and EIO or EROFS stops a running store.
A fenced store opens without the file, because it has no clock and `recover` must read it.

| Option | Result |
|---|---|
| Trust the leads of any earlier boot | Rejected: an earlier release may have stepped the clock, and it leaves the second case |
| Stop whenever the file cannot be written | Rejected: a full node must run to take deletes |
| Keep the leads in the log's control file | Rejected: the boot history leaves room for only some of a large cluster's peers |

**What remains.** The file still needs space once, and again for every 220 or so peers with a lead. A node that is upgraded with no free block has no leads until it gets 8 KiB, as before its upgrade.
Damage to both slots loses the leads too. Such a node starts from the running peers' clocks.

**Cost.** 8 KiB per node, and three syncs per update instead of two. A node exits if its data directory returns I/O errors, also if its log and tables are on other volumes.

**Tests.** `TestTTL_IsNotShortenedByARunWhoseDiskRefusesWrites`, `TestReboot_KeepsClusterTimeIfTheClocksHaveDivergedOnFullDisks`, `TestClockLeads_StopANodeWhoseDiskFailsToStoreThem` and the `TestWriteInPlace_` tests, with the mutations
`clock_leads_need_free_space`, `boot_follows_failed_renewal_of_clock_leads` and `only_valid_slot_overwritten_first`.

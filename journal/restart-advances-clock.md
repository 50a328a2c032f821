# A restart of a majority shortened TTLs

**Found by** the author of [the previous fix](early-expiry.md). That fix gave a test a milder fault, and left the case as a known issue.

**How it showed.** Two of five clocks were 8 s ahead. The other three nodes restarted together, and a lease of 30 s ended after 22.0 s.

**Cause.** A starting node took the earliest clock of its running peers. If all nodes with the earlier time were down at once, nothing remembered that time.
The same rule spread one late clock to all nodes in a rolling restart.

**Fix.** The marker keeps the steady clock as an offset from the machine's monotonic time. A restarted node continues it, if it agrees with the time that the other clocks decide.
To the argument of `clock.Bounds`, the node is then like one that was cut off. Conversions round down. The value counts only for the boot that follows in the same log,
so a process of an earlier release or another store invalidates it.

**A mistake on the way.** At a start of all nodes, the first node continued a clock that was ahead, and rebooted nodes then took it. The first node now starts no later than the wall clocks.

**What remains.** A reboot loses the marker.

**Cost.** Two atomic stores per 100 ms. A restart no longer corrects a steady clock that is less than 10 s off, which `accept-clock` does.

**Tests.** `TestTTL_IsNotShortenedWhenTheMedianOfTheClocksChanges` has its original fault again, beside the milder one. `TestTTL_IsNotShortenedWhenAllReplicasRestartAmongLaterClocks`,
`TestRollingRestart_SpreadsNoLateClock` and `TestSteadyOffset_IsKeptOnlyThroughBootsOfOneLogInThisRelease` are new.

---
kind: bug
area: time
status: current
---
# A restart of a majority shortened TTLs

**Found by** the author of [the previous fix](early-expiry.md). That fix gave a test a milder fault, and left the case as a known issue.

**How it showed.** Two of five clocks were 8 s ahead. The other three nodes restarted together, and a lease of 30 s ended after 22.0 s.

**Cause.** A starting node took the earliest clock of its running peers. If all nodes with the earlier time were down at once, nothing remembered that time.
The same rule spread one late clock to all nodes in a rolling restart.

**Fix.** The marker keeps the steady clock as an offset from the machine's monotonic time. A restarted node continues it, if it agrees with the time that the other clocks decide.
To the argument of `clock.Bounds`, the node is then like one that was cut off. Conversions round down. The value counts only for the boot that follows in the same log,
so a process of an earlier release or another store invalidates it.

**A mistake on the way.** At a start of all nodes, the first node continued a clock that was ahead, and rebooted nodes then took it. The first node now starts no later than the wall clocks.

**Reboots.** A reboot or a new container loses the marker, and the script still ended its lease after 22.0 s with the markers deleted. So each node stores how far each peer's clock is
ahead of its own, and subtracts that lead from the peer's clock at a start. No clock advances in a restart, so by induction the result is no later than the node's former clock.
A peer that has restarted since may have lost its lead, for example in a reboot of all nodes, and subtracting it would set the cluster back. That lead counts only as far as the own wall clock confirms it, and so
does a negative one, which delay can imitate. A copyset measures no other nodes. If only such nodes run, it starts no later than the median of its wall clocks.

| Rejected option | Reason |
|---|---|
| Start no later than the own wall clock | A wall clock is least reliable just after a boot, and every late one would set a clock back for hours |
| Store the difference from the wall clock | The same |
| Keep the leads in the log's node state | Earlier releases would read them as sightings |

**Two regressions,** which an independent check by a model found. Two nodes missed a step of 8 s by `accept-clock` and continued their clocks. The reboot of a third then set cluster time back, and a TTL of 10 s lasted 18 s,
because its start was bounded by the lower median of its four peers. Its own former clock now votes in that median (`TestReboot_KeepsAStepThatAMinorityHasMissed`). And after a rollback to format version 4 and
`accept-clock`, upgraded nodes subtracted leads that no longer existed. The file now names its boot, and any but the next boot needs the wall clock to confirm a lead. A node that has missed a small step still keeps its time,
because it cannot tell that step from clocks that were ahead all along.

Two later corrections are in [reboots that set cluster time back](stale-clock-leads.md) and [an aborted start](aborted-start-clock-leads.md).

**What cannot be fixed.** A rebooted node none of whose measured peers has kept running has no clock that measured the outage. It believes the wall clocks, as a start of all nodes does.
A lead is as exact as a sample, so it can be short by the network's least delay, and it is stored half a second after it changes.

**Cost.** Two atomic stores per 100 ms, and one small synced file whenever a lead rises by 2 ms or falls by 100 ms. A node that was rebooting while `accept-clock` set a peer back starts late by that step. A restart no longer corrects a steady clock that is less than 10 s off, which `accept-clock` does.

**Tests.** `TestTTL_IsNotShortenedWhenTheMedianOfTheClocksChanges` has its original fault again, beside the milder one. `TestTTL_IsNotShortenedWhenAllReplicasRestartAmongLaterClocks`,
`TestTTL_IsNotShortenedWhenAMajorityRebootsAmongLaterClocks`, `TestTTL_IsNotShortenedWhenACopysetStartsAmongLaterClocks`,
`TestRollingRestart_SpreadsNoLateClock` and `TestSteadyOffset_IsKeptOnlyThroughBootsOfOneLogInThisRelease` are new.

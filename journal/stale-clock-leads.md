---
kind: bug
area: time
status: current
---
# Reboots set cluster time back repeatedly

**Found by** an independent check by a model, with random reboots. It was a regression of the [clock leads](restart-advances-clock.md), and was never released.

**How it showed.** Two steady clocks and all wall clocks were 8 s ahead. Two nodes rebooted at a time, and cluster time fell 16 s and then 24 s behind the wall clocks. Beyond 10 s no slew corrects that.

**Cause.** A peer that reboots can lose its lead, so the wall clock has to confirm the lead of a restarted peer. If the wall clock was more than 10 s from the result, the node took it for wrong
and subtracted the lead unconfirmed. The node was then behind all others and stored new leads, which the next pair of reboots subtracted again.

**Fix.** An unconfirmed lead is dropped. A lead now yields a clock that the node has had, if the peer has kept running, and otherwise one that is no earlier than both the peer's clock and an agreeing wall clock.
So no reboot creates a time before the earliest of those clocks, apart from the error of a sample and the 100 ms by which a stored lead can be too high.

**Rejected.** Ignoring the wall clock only if it also disagrees with the peer repairs the reported case, but wall clocks that are an hour off would still repeat the step.

**Cost.** If a rebooted node's wall clock is more than 10 s off and none of its measured peers has kept running, its time can advance to the earliest peer, by at most 10 s, and a TTL can end early by that.
Such a node cannot tell a peer that has kept its lead from one that has lost it. One unit test case expected the subtraction there, and now has a peer that kept running.

**Tests.** `TestReboots_SetClusterTimeNoEarlierThanTheEarliestClock`, with wall clocks that are 8 s ahead, an hour ahead and an hour behind, and the mutation `reboot_subtracts_unconfirmed_lead`.

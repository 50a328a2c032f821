---
kind: bug
area: overload
status: current
---
# A slowdown failed requests long before their deadline

[One rule](one-admission-rule.md) has since replaced the conditions for the start and the end of a limit.

**Found by** the [runs with stalled disks](client-deadlines.md), in 2 of 9. A script showed it: a node forwards 200 puts per second with a timeout of 60 s,
and its link to the leader carries 1 Mbit/s for 12 s. In three of five runs, 1,138 to 1,372 of 3,400 puts failed with `client_backlog`. None failed in the other two, which were not traced, or in one run without the limit.

**Cause,** as traced in those earlier runs. The router's limiter takes a backlog that grows for 3 s for a lasting overload, and then refuses requests whatever their deadlines are. Only a complete stall is exempt.

**Fix.** In the router and in the leader, a slowdown must last for half of the shortest timeout of its requests, between 3 and 30 s. One caller with a short timeout therefore still brings the limit for all
after 3 s. Admitting each request by its own deadline was rejected: callers with long deadlines would lengthen the wait of all others.

**A wrong guess** was that this sufficed. The script still failed in 4 of 6 runs, against 3 of 6 before. A trace showed a second cause. The limiter learns the usual arrivals from the windows in which the backlog does not grow,
and during a slowdown those are the ones with few arrivals. The estimate fell to 95 per second, and 160 then counted as a surge, which is limited after 600 ms. A window with a backlog of more than 600 ms of its arrivals
no longer changes the estimate. The script then passed 18 of 18 runs.

**Cost.** After a lasting loss of capacity, refusals begin up to 27 s later. Requests that would have been refused meanwhile can time out, and a write then has an unknown outcome.

**Tests.** `TestSubmit_RefusesInASlowdownOnlyAfterHalfOfTheShortestTimeout`, `TestSubmitTask_RefusesInASlowdownOnlyAfterHalfOfTheTimeout` and `TestLimiter_TakesUnevenArrivalsDuringASlowdownForNoSurge`.

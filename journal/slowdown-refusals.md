# A slowdown fails requests long before their deadline

**Found by** the [runs with stalled disks](client-deadlines.md), in 2 of 9. `test/repro/slowdown_refuses_requests_early.py` now shows it: a node forwards 200 puts per second with a timeout of 60 s,
and its link to the leader carries 1 Mbit/s for 12 s. In three of five runs, 1,138 to 1,372 of 3,400 puts failed with `client_backlog`. None failed in the other two, which were not traced, or in one run without the limit.

**Cause,** as traced in those earlier runs. The router's limiter takes a backlog that grows for 3 s for a lasting overload, and then refuses requests whatever their deadlines are. Only a complete stall is exempt.

**Not fixed.** The limiter cannot know whether a slowdown will end. It could admit a request whose deadline exceeds the expected wait, but callers with long deadlines would then lengthen
the wait of all others in a lasting overload. That was not built, because it needs the overload measurements again.

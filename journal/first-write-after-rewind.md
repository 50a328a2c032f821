---
kind: bug
area: time
status: current
---
# A test of the first write after a rewind depended on its schedule

`TestFirstWrite_AfterShardTimeWasSetBackSurvivesAStall` ended with unknown outcomes in 3 of 100 schedules, and in 1 of 150 on `9b471f3`. No write applied twice.

A call may adopt a shard's new time epoch only if the epoch is older than the call. A replica knows only a lower bound of that age: the time since it applied the rewind.
The test began its calls 100 ms after the leader's reply, but an idle follower applies that entry about 90 ms later. Once that follower led, the margin was 13 ms
(an age of 4,333 ms for calls of 4,320 ms), and a response that took 50 ms longer used it up.

| Option | Failures |
|---|---|
| **Wrong guess:** the age is stale, because the response waits for its entry. Set it when the response is sent | 9 of 300. Not kept |
| Count the age from the arrival of the entry instead of its application | Not built. It adds state to the clocks, and a restarted replica still has no earlier bound |
| **Chosen:** the test starts its 100 ms once every replica has applied the rewind | 0 of 300 |

So a call that begins within about 0.2 s of a rewind, and then meets a change of the leader, can end as unknown. Its repeat with the same key gets a definite outcome.

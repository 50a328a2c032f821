---
kind: bug
area: overload
status: current
---
# An overload caused elections

**Found by** an independent check by a model. [The rule for overload](one-admission-rule.md) came with elections in three of five runs of `overload`, and a higher p99.

**Cause.** Both showed only in runs in which leaders moved during the overload. Five nodes shared two cores. The controller spread the leaders in the closed loop that measures the capacity, and was still gathering them when the overload began.
In six runs without a move the p99 was 157 to 253 ms, against 176 and 193 ms for `1cc5c160`. In the one with moves it was 520 ms.

- **A voter deposed the target of a transfer.** That node had no credits yet, and read its votes 250 to 500 ms late. A voter campaigns 200 to 400 ms after a new term without a leader.
- **A busy worker counted as blocked.** Without credits, one cycle can take a second of input. The watchdog saw progress only between cycles, and disconnected the node. That showed in one run, with 37 elections in 12 s.

**Fix.** The term of a transfer has one candidate, so its timeout is 1 to 2 s, and its voters campaign at once if they lose the connection to the target. A worker records progress for each frame and replica.
The tests are `TestTransfer_CausesNoElectionIfTheVotesAreLate`, `TestTransfer_IsFollowedByAnElectionAtOnceIfTheTargetFails` and `TestHandleFrame_ShowsTheWatchdogThatTheWorkerIsNotBlocked`.

| Three graceful restarts of the leader under 70,000 writes/s | Elections before | After |
|---|---|---|
| Five nodes on one core | 5 | 0 and 0 |
| On two cores, beside a busy loop | 3, each by a voter's timeout | 11 |

The two of those 11 that were traced have another cause, which remains: the stopping node exited before the target had counted the votes. A candidate then campaigns again, because a voter may return with an older disk.

With the fix, cycles of 1.3 and 1.5 s disconnected no node. That run still had 34 elections, after two connections were silent for 330 ms. Their cause was not traced, and the host had a load average near 100.

**Cost.** If a transfer's votes are dropped on a live connection, its shard has no leader for 1 to 2 s. Voters of `992f56b7` keep the short timeout. The onset of each new leader remains.

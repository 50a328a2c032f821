---
kind: check
area: testing
status: current
---
# Mutations that their tests no longer detected

After the fixes of format version 4, CI reported two mutations as undetected. I did not trace why their simulations now pass.

| Mutation | Simulation that passes with it | Now detected by |
|---|---|---|
| `appends_ignore_log_room` | `TestLog_StaysWithinBudgetsUnderCombinedFaults` | The log store's unit test. It does not show that a node obeys the room |
| `revoked_replica_activates` | The two `TestFormerStores_GiveNoAnswerFromOldCopies` tests | `TestFormerStores_StopServingWhenTheyLearnOfTheirRemoval`. The mutation now removes only the check at activation, and not the deactivation too |

With four schedules each, one more mutation was missed once: `new_replicas_take_the_reserve` with `REPLAY_SEED=3`.

CI later missed `earlier_recovery_wins`: the later recovery continued although its version was lower. Whether the schedule or another fence decided that was not traced.
The test now also asserts that the second topology version supersedes the first.

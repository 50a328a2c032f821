---
kind: decision
area: recovery
status: current
---
# `on_expiry` and presumed abort wait while the data may be incomplete

**Problem.** An overdue `on_expiry` ran as soon as its line was imported, so a later line could overwrite its refund. `export` ordered its lines, and
refused a hold that changed another hold. After `restore` and `recover`, a hold whose capture was lost refunded itself within 2 s, and an intent whose
decision was lost aborted.

| Option | Why not |
|---|---|
| Import the holds last, by deadline | Two holds that cancel each other must both exist before either runs |
| Suspend the whole shard | An import would delay the refunds of live traffic, and a forgotten `resume` all later holds |
| Retry a suspended record every 5 s, as a blocked one | A million holds would write 400,000 timer records per second |
| **Suspend by import ID, and by version** | Chosen. A sweep passes such a timer once, and a resume sends it back to the start |

This removed the order of lines, the refusal, and the rules by which an import fence survived its own records' expiry.

A restore at a cut suspends no intent, because a cut has every decision that its intents need. A recovery suspends both sides: a recovered participant may have
lost a resolution whose decision the home has forgotten, and a recovered home may have lost the decision. The home tells old intents from new ones by their
prepare time, so a wrong clock on the operator's machine moves that boundary.

`resume` can only abort. A command that commits an intent was not built, because the operator can send the listed writes as a new transaction.
A transaction that had finished everywhere cannot be listed, since its decision is forgotten.

**A wrong measurement.** The `hold` workload first reported refunds 9 s late. It took the time of a refund from the expiry of a receipt with a TTL of a day,
and the store adds 0.01% to every TTL. A capture leaves its timer behind, so nine of ten timers that a sweep examines are stale. One leader with two cores passes
about 220,000 per second. Deleting the timer with its record would move that work out of a burst, and was not tried.

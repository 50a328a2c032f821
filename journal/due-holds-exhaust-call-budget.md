---
kind: bug
area: transactions
status: current
---
# Due holds of one locked account made other transfers fail

**Found by** an independent check by a model. A copyset lost its majority and left an intent on a shop's balance. When 30,000 holds of that shop were due, half of the transfers between other keys of healthy shards were refused with `worker_limit`.

**Cause.** A sweep sends a check for each record whose `on_expiry` meets a lock, so that a busy key cannot starve it. Nothing bounded those checks, each waited for a second, and they share their budgets with prepares.

**Fix.** A record that meets a stuck holder gets no check, and its retries take turns like those of blocked records. Other checks are bounded per shard and per worker, which covers the time before a holder counts as stuck.
At the shard's bound the next sweep waits for up to 100 ms, because skipping the checks at once would leave most holds of a merely busy account to their next retry. That case was not measured.

| One run each of the check's script | Before | After |
|---|---|---|
| Failed transfers | 638 of 1,252 | 0 of 787 |

**Cost.** After the stuck intent has ended, its holds are refunded at about 10,000 per second.

**Tests.** `TestSweep_ChecksNoRecordWhoseExpiryMeetsAStuckHolder` and `TestSweeps_BoundTheChecksOfLockedRecords`, each with a mutation that restores the bug.

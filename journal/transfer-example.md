---
kind: bug
area: client
status: current
---
# The transfer example created and stranded money

An independent check by a model found both.

With a Latin-1 name, a crash and a recovery turned 100 into 125. `json.Marshal` replaces invalid bytes, so the recovery credited another account, or under another ID, than the
sender's repeat. The example now refuses such a name before the debit. Storing the names as bytes would have made the pending records of the released example unreadable. The same check
refuses a name that is too long for the receipt's key, and an account with `}`, whose keys could be those of another account.

A credit to a balance of `10.50` failed for good, and each recovery stopped there. The recovery now continues, and such a transfer is refunded. A refund straight after the
failed credit would race with a repeat that succeeds once the balance is corrected. So the refusal is first stored as the receipt, and the first receipt decides.

Only a refunded transfer costs more: one write. Tests: `TestTransfer_RefusesNamesThatItCannotRecordBeforeTheDebit` and `TestTransfer_RefundsAnImpossibleCreditOnceAndRecoversLaterTransfers`.

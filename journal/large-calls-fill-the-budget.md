---
kind: bug
area: overload
status: current
---
# Large transactions used up the budget for calls

An independent check by a model ran 32 callers with transactions of 4 MiB over four shards, with a memory budget of 1 GiB. A client with 100 transfers/s on other keys had 5 to 19% refused with `worker_limit`.

A worker's budget for prepares is 1/128 of the memory budget, and four prepares of 1 MiB filled it. A large transaction asks again while any of its parts votes, but a transfer has one part.

Participant calls above 16 KiB now have a budget of their own, in the home and in the participant. That costs up to another 1/128 of the memory budget per worker at each end.
The alternative was a margin above the limit for small calls. It would have to exceed the largest call, by which the large ones can pass their limit.

The script had 6 and 0% refused before, and 0% in both runs after, with as many large transactions applied. `TestTransfer_IsAdmittedWhileLargeTransactionsFillTheBudgetForCalls` fails without the change.

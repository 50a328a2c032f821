---
kind: check
area: testing
status: current
---
# An independent check of direct calls, reservations and credits

A model that had written none of the code read it, and then ran six TLS nodes with three replicas, 16 shards and `--memory-budget 512MiB`.

## Transactions

96 callers sent debits of two hot accounts that return the balance, credits, holds that were renewed, captured or left to expire, erasures, and reads of all accounts.
One or two nodes were killed, stopped or paused every few seconds. Each change of a hot account appended its delta to a list, so each returned balance had one right value.
In 60 s with 17 faults, 167,434 listed changes, 107,674 returned balances, 1,724 reads and 27 backups had no violation.
Nor had 70 s with 23 faults on five nodes with five replicas and the race detector.

## Direct calls

A node refused the certificates of an administrator, a client, a backup and another CA, a revoked one, and a wrong cluster ID. A revocation closed an open connection.
Random steps from a node's certificate found one defect: a prepare with keys of two shards became a transaction, and its leader panicked. Such a step is now invalid.
After that, 143,961 random and damaged frames caused no crash.

## Credits while a copyset has no majority

One Go client overloaded the cluster with increments of two keys, and then two nodes of one copyset were paused.

- A wrong guess: calls that retry for the failed shards seemed to keep their credits and exclude the healthy shards. But that load's increments returned results, so they rightly waited
  for the intents on their keys. With `omit_result`, the healthy shards were back at their 500 calls/s within 2 s.
- Commit `fb77374e` returned a call's credit at its first retry, in all four libraries. At 30,000 calls/s it gave 1,988 to 3,979 applied calls/s from the third second of the failure on, against 2,900 to 4,079 without it, in two runs each. It was removed.
- At about 18,000 unfinished calls, that client's calls to healthy shards fell from 800/s to below 100/s until the failure ended, without any shedding. Other clients were served.
  The node then held 14.7 MB of requests, so the likely cause is the connection's share of that memory. It was [fixed later](stalled-requests-hold-memory.md).
- With timeouts of 20 s, three times the capacity got no credits for 7 s in one run, and waited for about 4 s in the client's and the node's queues.
- In one run, 269 of 512 final counters were outside the bounds from the outcomes. The checker then took a failed get for 0, and its details were not kept.
  Once it repeated failed gets, 17 runs had no violation, and one of them had gets that were shed. So that is the likely cause.

---
kind: decision
area: transactions
status: current
---
# A transaction waits for its busy key before it holds another

## Problem

The first form of a transfer that a user writes returns the debtor's balance. That is a read, so it needs the outcome of every pending credit of the account.
The home sent its prepare first and waited afterwards, while it held the creditor. A transfer in the opposite direction did the same, and wound-wait
restarted one of the two. On `transfer-hot --return-balance` half of all attempts restarted at 30,000 a second, and the p99 was 960 ms.

## Options

The figures are from the simulation, where CPU time is free, so they show the protocol alone: two copysets of three, 24 shards, 100,000 Zipf-drawn accounts,
0.6 s of Poisson arrivals, one run each. A cell has the p50 and p99 in ms, and the restarts per 100 transfers.

| Option | `transfer-hot`, 10,000/s | `transfer-hot`, 30,000/s | `transfer`, 30,000/s |
|---|---|---|---|
| `omit_result`, for comparison | 8.8 / 12, 0 | 8.8 / 12, 0 | 8.8 / 12, 0 |
| Prepare first, as before | 13 / 52, 24 | 17 / 872, 1,397 | 11 / 90, 53 |
| **Wait first, and start in batches with one priority** | 15 / 36, 0.15 | 20 / 50, 0.27 | 13 / 48, 0.29 |
| The same, and a batch gains 5 ms of priority for each doubling (`ada5e028`) | 14 / 46, 0.85 | 16 / 69, 1.6 | 12 / 58, 0.86 |
| The same with 20 ms | 14 / 71, 0.78 | 16 / 100, 1.6 | 11 / 95, 0.83 |
| Wait first, and commits do not wait for a frame | 15 / 33, 0.13 | 20 / 47, 0.23 | 12 / 45, 0.33 |

The chosen option had 26 / 65 at 60,000 a second, and 32 / 76 at 100,000. Urgent commits would gain 6%, and cost every other load messages or a flag in the vote.
On five real nodes of a busy host at 12,000 a second, the restarts fell from 9,235 to 68 in 5 s.

On 45 real nodes the p99 was 24 and 29 ms at 10,000 a second, and 46 and 63 ms at 30,000, with 0.1 to 0.2% restarts.
In the first seconds of a new cluster, admission control took the waiting batches for a backlog, and refused 3,100 and 4,000 of 30,000 transfers. Such a request now stops
counting when it begins to wait, and two runs had no refusal. Far beyond the capacity, the p99 of this form reaches the timeout of 5 s with and without that change.

A reservation only orders requests. The transaction is admitted again when it has its votes, so no fault of a reservation can give a wrong answer.
It ends after two ticks without all votes, because one silent participant would otherwise close the hot account to all credits.

**The limit.** A hot key alternates between two phases. Its credits take a whole transfer and a commit message, and its debits one prepare. A request waits for
up to one such cycle before its own phase, so the p99 cannot fall below about three times that of `omit_result`.

## Not built

| Option | Why not |
|---|---|
| Make the hot account the home of all its transfers | The other account then returns its balance as a participant, under an exclusive lock for two commits. The second account of a Zipf distribution is too busy for that. The identity also belongs to the first key |
| Timestamp ordering, in which a debit waits only for older credits | Each link of a chain of dependencies costs a commit, and advances the timestamp only by the gap between two arrivals. So two busy accounts fall behind without bound |
| Decide in escrow, and compute the balance afterwards from logical timestamps | Serializable, but not strictly: a credit that finished earlier can have the higher timestamp |

## Wrong guesses

- That the hottest key should win every conflict, which would keep its cycle short. The median fell, but the warm accounts then waited for several cycles.
- That a reservation should keep each transaction's own priority. Once the oldest of a batch had finished, the waiting credits would pass the rest.
- The first test of the order passed without reservations. It looked at a sampled counter, and then at a read that succeeded after the deadlock's timeout. It now counts prepares.

---
kind: decision
area: transactions
status: current
---
# The home commits last, and only increments without a result share a counter

## Problem

A transfer took five requests, and a crash left it open. The goal was 100,000 atomic transfers a second, half of them on one account, at a p99 of 20 ms.

## The protocol

Two-phase commit with presumed abort, in which the home's own entry is the decision: three entries, and two commits before the response.
[The manual](../docs/internals/transactions.md) describes it. These parts differ from the plan:

| Plan | Built | Reason |
|---|---|---|
| An intent keeps its base record | An exclusive write keeps its result. An increment in escrow keeps only its delta and bounds, and its commit looks the counter up | Other commits change the counter, so a base record is soon outdated. Records that can expire are locked exclusively instead, which was the case that needed one |
| Appends commute, and get their digits at the commit | They get them at the prepare, as exclusive locks on new keys | A late commit would give an acknowledged append higher digits than one that began later. It also needs no third kind of lock |
| A wound aborts the younger attempt | Only if that attempt waits, or may be waiting | Most holders end within one commit, which is sooner than their abort |
| The priority is logged | An inherited intent has the lowest | 9 bytes per intent, for a case in which one more wound does no harm |
| Random intent IDs | A version of the shard | The prepare must raise the version counter anyway |
| A commit in one round | Not tried | |

## An increment that returns its value is a read

The plan assumed that escrow covers a hot account as debtor too. But the first operation returns the balance, and a strictly serializable
balance needs the outcome of every pending credit. With Zipf-drawn accounts a few dozen are always pending, so A waits for the
transfers of B and B for those of A in nearly every batch. Options, of which only the first two were built:

| Option | Result |
|---|---|
| Wait in batches, with wound-wait | Correct, and the default. See the measurements |
| `omit_result`, which puts the first increment in escrow too | Chosen for busy accounts |
| Wait-die | About half of the intents on a busy key are older, so nearly every attempt would die |
| Lock in key order | No deadlock, but each busy account's batch would wait for the next one's |
| Decide at once, and compute the value from commit timestamps | Needs synchronized clocks, or a further round before anything reveals the commit, and a stored result that is logged later |
| Return a value that omits pending credits | Not serializable. The mutation `escrow_reveals_its_counter` does that, and the checker finds a cycle within seconds |

## What the tests found

- The parts of a transaction of 4 MiB exceeded the worker's budget for calls together, so every attempt failed. Parts are now sent in rounds.
- The first scripts missed a commit that is sent before its decision has committed, and a floor that is not logged. The mutations showed both gaps.

## Wrong guesses

- That waiters can be served in the order of their priority. Reads and prepares alternate on a hot key, so each would wait for one whole commit.
  A key now serves all requests that take no lock, and then all compatible parts.
- That a shard without a majority should fail its transactions at once. Clients repeat a transient refusal every 80 ms until their timeout, which is
  more load than waiting. Up to a small budget they wait, and beyond it the refusal is one for overload, which clients repeat only a few times.

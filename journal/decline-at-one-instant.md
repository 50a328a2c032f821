---
kind: bug
area: transactions
status: current
---
# A decline saw half of another transaction

## How it showed

An independent check by a model created an order and its ledger entry in two shards, in one transaction. A concurrent
`[check order if_present, check entry if_present]` was declined at index 1, which reports an order without its entry. That happened without
any fault, in about a fifth of the racing requests. A second check got a decline whose earlier check had passed on a deposed leader.

## Causes

1. A part that failed took no lock. The home evaluated its own operations later, and combined them with that outdated vote.
2. A declined read did not wait for the unlock, which confirms the locks and the terms of the other leaders.
3. Found while fixing: the home aborted the intents of a declined write when it evaluated the decline. That evaluation reads
   proposed writes, which take effect only when they commit. Meanwhile a participant's key could be overwritten, and a reader could see that write without the proposed one.
4. Found by reading, without a test: once the votes exceed the limit of the results, the home asks for no more. It treated the operations of a part without a vote as passed,
   so a later operation could decline. Such an operation now ends the request as too large.

## Fix

A part that fails locks what it has read, and the locks that a decline depends on last until it has taken effect.

| Option for the failed part of a write | Result |
|---|---|
| Shared locks in memory, which the home confirms before it stores the decline | The home would evaluate, confirm, and evaluate again. The locks must also outlast the commit of the stored decline, which no confirmation before it shows |
| An intent without writes (chosen) | The failed part already waited for an entry. The intent survives a change of leader, so nothing is confirmed, and the proof is that of a commit. Format version 5 has such intents for parts of checks |

An increment in escrow that fails for every combination of the pending ones cannot take a shared lock, because those hold the key. Waiting for an exclusive one would
drain a busy account at each decline. It instead stays in escrow with no delta and the opposite bound, so only an increment that could reverse the decline waits.
At first that bound stayed until no increment was pending, as all bounds did. An independent check by a model showed that one finished decline then blocked a top-up for as long as an unrelated credit
was stuck. The release of such a claim now computes the bounds again, in one pass over the key's pending increments.

Beside the previous release, an old home aborts the new intents as it does any other, and a new home skips a failed part without a lock. The failed part of a read still confirms its term
before it votes, because an old home does not wait for its unlock.

## Cost

A decline by the first operation, which is the usual lack of funds, and every applied transaction are unchanged. A write that a participant declines logs two small effects there, the intent and
its abort. The parts before the failed operation stay locked for one more commit of the home. A declined read takes one more round trip to each such part. None of this was timed.

## Tests

The checker of dependencies ignored what a decline implies, and no workload had two conditions. `history.CheckOutcomes` now searches for a serial order that gives each
call its outcome, failed index and values. It runs in every simulation with transactions, and in `chaos`, whose ledger now has transfers with two floors.
Without the fix it found a violation at the 13th response of `TestDeclines_AreStrictlySerializableUnderContentionAndStepFaults`.
The three `TestDecline_` simulations show causes 1 to 3, and each has a mutation.

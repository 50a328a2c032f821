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

## Measurements

45 nodes, 1,500 shards and the generator on 32 vCPUs. Each figure is one run of 6 to 15 s, and every run verified that money is conserved.

| `transfer-hot` unless stated, 1 million accounts, before pacing | Transfers/s | p99 in ms |
|---|---|---|
| Plain locks, 200 offered | 200 | 5 |
| Plain locks, 256 in flight | 1,200 | 885 |
| Plain locks, `transfer`, 1,024 in flight | 2,400 | 9,800 |
| Escrow, the debit returns its balance, 10,000 offered | 10,000, with 6% restarts | 31 |
| The same, 30,000 offered | 30,000, with 50% restarts | 960 |
| Escrow with `omit_result`, 8,192 in flight | 39,000 | 1,300 |
| The same, `transfer`, 16,384 in flight | 41,000 | 6,100 |

Plain locking is commit `1937d1b3`. It was measured as the later code with escrow switched off in `newClaim`.

With escrow a transfer cost 500 to 590 µs, all nodes were about equally busy, and half of the busiest one's profile was system calls. The controller had spread the
leaders: 45 instead of 9 have 1,980 pairs instead of 72, so nearly every step was a message of its own. Four changes followed, which were measured only together, and on another host:

- On shared machines, a copyset whose load is mostly calls keeps one leader.
- On a busy machine a worker sends prepares every 1.5 ms, and commits every 3 ms.
- The sockets of calls are not on the worker's own loop.
- A participant's overload reaches the client as an overload. Before, clients repeated it until their timeout.

`transfer` then reached 93,000 a second at 180 µs, and `transfer-hot` 54,000 to 75,000 of 100,000 offered. **The goal is missed.** The hot account's worker is the
limit, at about 0.73 cores of CPU time: a quarter evaluates, and a sixth hands calls to the router. Its copyset also alternated between one leader and five, probably because
the rule counted sent calls, which fall under overload. It now counts answered ones, which was not measured.

The log has about 300 bytes per transfer and replica, which is 1,500 of the 2,000 that the goal allows for all writes. About 20 of the 300 repeat the attempt ID in request summaries.

[Direct calls](direct-calls.md) have since replaced that delivery of steps.

## What the tests found

- The parts of a transaction of 4 MiB exceeded the worker's budget for calls together, so every attempt failed. Parts are now sent in rounds.
- In 3 of about 310 schedules, the test of a copyset without a majority saw other writes refused for backlog, 2 s into the outage. Transactions for a shard
  that is known to be silent now leave admission control at once, and 435 schedules pass.
- The first scripts missed a commit that is sent before its decision has committed, and a floor that is not logged. The mutations showed both gaps.

## Wrong guesses

- That waiters can be served in the order of their priority. Reads and prepares alternate on a hot key, so each would wait for one whole commit.
  A key now serves all requests that take no lock, and then all compatible parts.
- That a shard without a majority should fail its transactions at once. Clients repeat a transient refusal every 80 ms until their timeout, which is
  more load than waiting. Up to a small budget they wait, and beyond it the refusal is one for overload, which clients repeat only a few times.

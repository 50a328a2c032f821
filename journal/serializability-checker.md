---
kind: decision
area: testing
status: current
---
# Histories are checked across keys by dependency cycles

**Problem.** Porcupine searches for an order, which is exponential, so the workload keeps to one partition key per check. That would see no fault of a
transaction across shards. In such a transaction, an increment or append outside the first partition key also returns no value and no version.

| Option | Result |
|---|---|
| Porcupine over all keys | The existing check already needs at most four workers and three unknown writes per partition key. Not run |
| Only appends, as in Elle's list workload | Every order is visible, but escrow and counters, where the risk is, stay untested |
| Only a constant total | Passes a read of a value that a counter never had, and write skew |
| Cycles from versions, with the writes that have none ordered by real time, unique values and subset sums | Chosen, together with the total |

**Counters.** Each observed version of a counter must be the increments that precede it in real time, plus a subset of the concurrent ones. An increment that is in
every such subset precedes that version, and one that is in none follows it. That gives the edges that find a torn transfer. A meet-in-the-middle search handles up to
20 concurrent increments. Beyond that only the range is checked, and the result counts those sums. The total is still exact then, because a transfer adds 0 to it.
A workload gets the most from amounts with a wide range, whose subsets have distinct sums, and from resolving its unknown outcomes, which otherwise stay concurrent for ever.

**Size.** Real time, and each state of a key, are nodes of the graph, so that n transactions precede m others with n + m edges.

**Ledgers** need no configuration: two counters are in one if a transaction increments both. The present workload has no transfers, so each of its increments is a deposit.

| Run | Result |
|---|---|
| 2,000 generated serial executions, with up to 64 overlapping transactions and 20% unknown outcomes | No finding |
| 26 pairs of a valid history and one with a changed transaction | Each valid one passes, and each other has the expected finding |
| One lost or doubled credit among 400 transactions, 200 times | All found, by the counter and by the total |
| 1,001,002 generated transactions on 1,000 accounts, one of them in a quarter of the draws | 8.6 s on a loaded machine, 1.8 GB for the test. 618,091 sums solved, 507 not. One torn read is found |
| 40 fresh seeds of the simulation, and `chaos --duration 45s --seed 7` | No finding. The latter checked 47,923 calls and 7,109 totals |

**A wrong guess.** I expected the read of a value that a counter never had to be on the reported cycle. It is not: the read fixes the order of the two transfers on the counter, and the
cycle is between those two. The first version also reported a lost update as a cycle of one transaction, which named no second party.

**Limits.** The subsets of different versions are solved one at a time, and an order that stays open is not searched, so some violations pass. The bounds of an increment that returns no
value are not checked. A read of an absent key is tied to a delete only if one alone can explain it.

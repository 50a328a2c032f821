---
kind: decision
area: api
status: current
---
# Operations at expiry

**Problem.** An expired hold kept its money, because the engine drops an expired record without a log entry.

## Decisions

| Part | Choice | Rejected |
|---|---|---|
| Timers | In the shard's first slot, so one scan finds all that are due. A change of the shard count has to move them, and each has its record's key | Per slot: up to 65,535 seeks per sweep |
| Stale timers | A timer only asks the leader to examine a key | A timer that names a version, as first planned: an increment of the record would need a new timer, and a sweep that had seen the old one would delete it |
| Shards without timers | One field of the applied state | A scan at each election, for all 1,500 shards |
| A request that reads a due record | The evaluator runs the expiry first, in the same entry | Waiting for the sweep, which can be a second away |
| The wire format | Its own operation type, and an encoded list | A field of a put: `9b471f3` would store the hold and drop its refund. A repeated message: the count of operations before decoding would have to descend into every operation |
| Failure | The record stays, and its timer moves 5 s ahead | Retrying in place, which would stop all later timers |

An import would have lost money. A due hold runs at once, and the line of its balance could overwrite the refund. So an export puts such a record
after the keys that it changes, and a batch of an import writes it last. The export holds those lines in memory until the end of their slot.

An independent check by a model found that this order is not enough when one `on_expiry` deletes another record with `on_expiry`: an import of 20,000 overdue
pairs made 4,975 refunds that the source had cancelled. No order of the lines is right, because a record runs before the next arrives. The full fix is that imported
records wait for the end of their import, which needs a rule for an abandoned one. Until that exists, `export` refuses such a pair.

## Measurement

Three nodes and 16 shards on one shared host. 100,000 holds expire within one second, and the client then polls only the balances. Three runs each:

| Accounts | All refunds seen, after the last deadline |
|---|---|
| 1,000 | 0.36, 0.40 and 0.65 s, with one read per account in sequence |
| 1 | 0.27, 0.32 and 0.84 s |

The simulation of holds first hung with 5 of about 75 seeds. It lacked the `trust-disks` that the other simulations run after a lost disk and a reboot.

## Not built

Overdue operations do not wait for an operator after a restore or `recover`. `bench` has no workload of holds.

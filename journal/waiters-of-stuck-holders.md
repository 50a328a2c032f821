---
kind: bug
area: transactions
status: current
---
# Requests that waited for a failed shard stopped healthy keys

## How it showed

An independent check by a model took the majority from a copyset whose payers had appended to a shop's statement. Two scans of that statement per second then
made every payment from healthy shards to the shop fail with `key_locked`. At 200 scans per second, the node also refused the scans of its other shards with `scan_limit`.

## Causes

A waiter keeps later intents off its keys and its range, so that its wait ends. Behind an intent that cannot end, overlapping waiters closed them for the whole outage. The same held for a get
of the shop's balance, for the other keys of a request, and for the reservation of a debit. And a scan counted against the node's limit from its arrival, although it pins tables only while it reads.

## Fix

A holder is stuck once a query to its home has failed. A request that conflicts with it leaves all positions, and starts again when the key has no stuck holder. Safety never depended on the
positions: a request still runs only while no claim conflicts.

| Criterion | Result |
|---|---|
| The holder is older than 250 ms | On a slow but healthy cluster every holder gets that old, and a read of a busy key would never keep its position |
| A query has failed (chosen) | It takes up to 1.25 s, during which waiters still delay others. An attempt that waits for a third shard is not stuck, but ends within its own timeout |

A second independent check showed that a read of several shards still waited with the locks of its other parts, and blocked all payments to their keys. So a read also waits before its attempt,
a part that meets a stuck holder is refused at once, and the home asks silent shards first. A third check found that the router still repeated such a refused step for a second. It now returns it, as a direct call does.

A scan now takes its slot together with its view. The shard's limit of requests bounds the waiting ones.

## Cost

One counter per locked key. A scan beyond the limit is refused by the worker instead of at its arrival.

## Test

`TestRequest_ThatWaitsForAShardWithoutAMajorityDelaysNoOther` fails without the fix for scans, gets and debits.

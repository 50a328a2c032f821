---
kind: decision
area: api
status: current
---
# A change feed that any node serves by polling the logs

## Problem

Nobody could reconcile or fill a warehouse without comparing exports. The log has every change, but per shard, on five nodes, without request boundaries, and only for about a minute.

## Who merges the shards

| Option | Result |
|---|---|
| Each library reads the nodes | Failover, cuts and cursors in four languages, and tenants would need the raw log. Not built |
| The called node reads all logs | Chosen. A library is one loop. The cost is that a consumer's whole share passes through one node, also for a narrow prefix |

## How the log is read

| Option | Result |
|---|---|
| A stream per node | Its shards are interleaved, so stopping exactly at a cut needs a buffer per shard. Not built |
| A call per node every 20 ms, with all positions | Chosen. The node has no state, and a response that passes a cut is trimmed and asked for again |
| Only from followers | Built first. In the simulation, one write to an idle shard was not delivered within 100 ms, because a leader announces a commit only after a whole tick without appends |
| A follower asks for the read index | Each answer steps the Raft library, which steady followers avoid. Not built |
| Followers until the reader has caught up, and then leaders | Chosen for the feed. The archive stays on followers |

## Cuts with whole transactions

A cut has a decision before its participants' records, so the balances at a cut of the log do not add up. In the simulation, no cut in 4 s of transfers was whole by chance.

| Option | Result |
|---|---|
| List the missing parts in the cut's line | Every consumer must add them to its totals, and its table is never a state of the cluster. Not built |
| Extend the cut until it is closed | A missing part follows those of later transactions on the same counter, so under load it need not end. Not built |
| Send the missing parts early | The value of an increment in escrow is unknown before its turn. Not built |
| Hold the decisions until the earlier ones are complete, and check that at the cut | Chosen. The check alone decides, so a timeout of the hold only costs a cut |

All readers share one publisher of cuts, so the holds do not multiply with the consumers. An attempt that was slow is followed by a longer pause.

## Request boundaries

Format 5 had a summary with a list of operation types and one of deltas, about 10 bytes per increment. An empty summary and a tag for increments take 3 to 4, and a put or a delete shows in its record.
With `payments` on three nodes, the log's payload was 487 bytes per write against 479 for the same build without them, which is 1.7%. With `services` the difference was below the noise of 1%.

## Measurements

Three runs each. At 250,000 `payments` writes/s, the delay had a p99 of 53 to 92 ms, and the write p99 was 1.27, 2.17 and 0.89 times that before the consumer. In the first two
it was higher still after the consumer had stopped, so the cost of the write hold is not isolated. With 25,000 transfers/s it was 1.15 to 1.36 times, and lower again afterwards. The hold
of decisions is the likely cause.

Catching up reached 1.4 million changes/s on 64 shards with the output discarded, and 0.6 million on 1,500 shards through a pipe. The difference was not profiled.

## Wrong guesses

- That a resumed snapshot should send only the changes of the keys that it had already sent. A consumer may have applied more than its stored cursor covers, and would keep a deleted record. All changes are sent.
- That a heartbeat shows a healthy feed. A node that is cut off from its peers sent them forever. It now ends the feed after 10 s.
- That hiding the idempotency key of a request with unreadable changes is enough. A request may only check a key of the partition that scopes its idempotency key.
- That equal final records test a consumer's failover. A client that restarted its snapshot at each failure passed. The checker now refuses a snapshot after a cut.
- That renewing the retention every 2 s is enough. The first call of a feed from a snapshot named no shard, and random faults found an expired cursor. A new shard now causes a call.

## A cursor that expired after a pause of 6 s

The test on real processes got `cursor expired` when the node that served its consumer was paused. The first guess was that two restarted replicas had forgotten
the reader. Commit `30a6215e` therefore kept all entries for one lease after a restart. It broke three simulations, and the next commit reverts it.
The logs then showed that the reader had reached one of those replicas after its restart. The likely cause is the test's retention budget of 32 MiB: with frames
padded to 4 KiB, that is about the 5 s after which a consumer leaves a silent node. The test now has 256 MiB.
A restart did forget the readers too, which [a later check](check-of-feed-and-archive.md#finds) has changed.

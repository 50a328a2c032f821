---
kind: decision
area: node
status: current
---
# The division of `node`

**Problem.** `node` had 8,739 lines without its tests, and `store` 113 methods. Any file could read any field of a worker, so
nothing showed what a repair or a snapshot may do to a running replica. Transactions, the feed and the archive would have added to that.

| Package | State that it owns | What it needs from the store |
|---|---|---|
| `health` | Faults, slowness, saturation, pings and reachability | Counters that the workers and readers publish, and queries that do not block |
| `transfer` | Slots, rates and the use of sources | `Host`, six calls |
| `repair` | Retries, blockages and the attempt in progress | `Host`, seven calls |
| `datadir` | The files, labels and markers of the directory | Nothing |

`node` then had 5,900 lines, and `store` 75 methods. The removal of fenced stores and of the search for only voters has a part in both.

| Option for the boundary | Result |
|---|---|
| Export `store` and `worker`, and move the files | The same coupling under more names |
| Move the replacement of a replica into `transfer` | It changes the worker's tables, tombstones and log batch, and erasure uses it too |
| Move what streams, waits and retries, and keep what runs on a worker | Chosen. `transfer_host.go` and `repair_host.go` list all that either may do to a replica |

Checksums stay in `node`, with slots and a rate of their own. So do the latency histograms, which outlive a store and decide nothing.

**What changed.** A round of repairs lists the damaged shards of all workers first, and not each worker's after the previous one's
repairs. A shard that is no longer damaged then fails its attempt, and leaves the list. Two paths for releases before format 4 are
gone: a leader that pushes its snapshot, and a receiver that skips the keys which it did not request.

**What failed.** Two recovery tests fail a repair's writes by the name of its type in the call stack. After the rename they injected
nothing, and one of them failed. The compiler cannot find such a name, so search for `isCalledFrom` before a rename.

The cost on the write path is in [the request path](request-path.md).

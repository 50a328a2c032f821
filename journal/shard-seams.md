---
kind: decision
area: shard
status: current
---
# Named lookups, task classes, calls between shards, and one replayer

**Problem.** Transactions across shards, operations at expiry and a change feed would all change the same functions. A task had one slot and positional lookups,
one switch of 16 cases could refuse any task, a shard could send nothing, and three places applied entries to a detached state.

## Lookups

A lookup has a name and a slot in bytes that were padding, so it still takes 32 bytes. The operations stay first, because execution indexes their records. The one added
step is a hash of the partition key for each operation after the first. In exchange, whether a record is needed is decided once and not at each evaluation.

## Classes

The replica's role routes a task, and a table of five rules per class decides the rest. I first wanted internal tasks to ignore their timeout altogether. The repeats of a
commit would then pile up behind one throttled shard, until they filled the worker's budget for all its shards. So such a task runs if it can, but waits only as long as its caller.

| Where the class travels | Result |
|---|---|
| A field of the request | A node of `9b471f3` forwards unknown fields under its own certificate, so a client could claim a class. All classes would share a connection and its memory |
| The peer transport | It connects only nodes that share a shard |
| The preamble of a framed connection, from a node | Chosen. Each class has its own router, connections and pools, and a request has no new field |

## Calls

The routers already find leaders, batch per node and retry, so a call uses one of its class, with the client-side overload limit off. The worker charges each call with its
largest permitted response before it sends it, because responses of 4 MiB would otherwise be unbounded. The local node gets the first attempt, because one node usually leads a
whole copyset. Nothing that exists needed a call, so only the simulation makes any, and their speed is unmeasured. Each costs a timer and a few allocations.

A test assumed that one refusal names the final result size, and failed with 23 of 40 schedules. A flush in between adds the record's header, so a caller repeats while the size grows.

## Replayer

`kv.Replayer` serves the log tail of a snapshot and both exports of unapplied entries. The pages of a repair have no state, and use `kv.VisitChanges`, which also gives a record's
request summary. A replica that is built from a log tail now has its exact last write, where it took its applied index as an upper bound.

## Cost

`payments` at saturation on 3 nodes and 8 shards, with one core per node and 4,096 requests in flight, for 10 s, with and without these four changes. Other work loaded the machine.

| Method | Writes per second, before | After | CPU per write, before | After |
|---|---|---|---|---|
| Alternately, 6 runs each: median and range | 184,000 (148,000 to 196,000) | 178,000 (167,000 to 202,000) | 12.2 µs (11.4 to 13.1) | 12.6 µs (11.3 to 13.5) |
| Both at the same time, 8 runs: mean | 147,700 | 146,700 | 11.66 µs | 11.68 µs |

The noise of the first method exceeds the 3% in question, so the second exposes both builds to the same load. Its worst pair was 5.9% slower, and its best 4.2% faster.
`BenchmarkEvaluateRequest` has the same 6 allocations and 804 bytes for one increment, and 10 and 1,501 for three.

---
kind: measurement
area: transactions
status: current
---
# What a transfer costs in the state machine, and five defects

## CPU and bytes

In a profile of five nodes at 30,000 transfers a second, package `kv` had a fifth of the CPU time. Once steps were batched it had two fifths at saturation, and a quarter on 45 nodes.
Nearly all of that is cache misses: the same work on one hot counter takes under 3 µs.

| Change | Gain |
|---|---|
| A commit reuses its task, and reads the intent without a message. A holder and a lock have their first claim inline. Intents are copied into slabs | `BenchmarkEscrow`, a prepare and a commit: 14 → 3 allocations, 2.7 → 2.2 µs with 64 pending increments, and 4.3 → 2.9 µs with 16,384 |
| An intent has an encoding of its own, and a decision or resolution replaces the request's summary | 74 → 58 log bytes for the participant, and 11 fewer for the home. A transfer has 240 to 260 per replica, from 290 |
| So has a decision | 6 fewer bytes for the home |
| Intents and decisions are in open-addressed tables that a follower prefetches | Applying and prefetching, relative to evaluation in the same profile: 1.05 and 0.86 → 0.72 and 0.64. That is about 3% of all CPU time |
| A write that has read a hold deletes its timer | 40,000 holds that expire at once beside 360,000 settled ones, on five nodes of a busy host, one run each: the last refund after 1.4 → 0.6 s |

Escrow was already O(1), because it keeps two sums and two bounds. A capture in a participant still leaves its timer, because a commit does not read the record.

Not built: the removal of a decision by a sequence number, which would save 7 bytes, and would need numbers for decisions in the applied state.
The rest of the leader's profile has no line above 1.3%.

## Defects

| Defect | Cause | Fix |
|---|---|---|
| An increment of a hold that a restore had suspended let it refund itself | The suspension compared the record's present version | The first increment stores the version of the put in the extension |
| A read of several shards could return an erased record beside a write that followed the erasure | The erasure compared the keys of granted claims, which a grant clears. Only logged intents had a test | It asks the lock for its key |
| The intents of a home without a majority filled a participant's budget, which then refused other transactions | One budget for intents that wait for a commit and for those that wait for a repair | Intents older than 250 ms have their own, and beyond the first budget only their homes are refused |
| Of 32 concurrent oversized reads of several shards, about 30 were refused as overloaded instead of `too_large` | Large votes were charged to the worker's small budget for calls, which refuses instead of waiting | They are charged to the request's results, like the values of one shard |
| A home kept up to 128 MiB of votes without any charge | It collected all votes before it compared their size with the limit | It asks for no further vote beyond the limit |

For the budget of intents, a share per home was rejected: one intent can have 4 MiB, and 167 homes fail together. A guaranteed minimum per home would have refused large parts.

## What `payments` pays

Three alternating runs on 45 nodes at 250,000 writes/s, of 7 s after 8 s of warm-up. They compare whole versions, so they include every other change.

| Version | p50 | p99 | Server µs | Log payload per write | Seconds that the vCPUs waited for the host |
|---|---|---|---|---|---|
| `9b471f3` | 5.1, 4.6, 4.6 | 16.6, 9.7, 9.8 | 60, 56, 56 | 800-802 | 26, 5, 2 |
| `c7f2c31a` | 5.0, 5.2, 6.3 | 12.6, 11.1, 13.7 | 53, 55, 56 | 814-815 | 35, 10, 14 |

CPU time and bytes are within 3%. The median latency is not, and these runs cannot tell the version from the host.

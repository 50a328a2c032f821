---
kind: bug
area: overload
status: open
---
# Transfers to a failed copyset start credits on healthy nodes

**Found by** an independent check by a model.

**How it showed.** Six nodes with `--memory-budget 512MiB` shared two cores, and one of their two copysets was paused. One or 20 clients sent 8,000 transfers/s to its shards, with timeouts of 2 to 8 s.
Another client sent 8,000 increments/s to the healthy shards, and shed 63 to 539 of them in 7 of 12 runs. Before [waits for memory counted](memory-wait-hides-overload.md), it shed 18 to 625 in 5 of 8 runs.
Two runs without the pause shed none. With 4 GiB, one of two runs shed 51. Four runs of `bench`, whose transfers go to all shards and whose increments had 14 keys, shed none.

**Causes.** An instrumented build logged the backlog at the start of the credits.

- A home refuses a transfer to a silent participant at once, if its connection is short of memory or such calls are at their limit. The failed shard then has no admitted request, so it is not stalled, and the refusals count as lost.
- One connection with a timeout of 5 s waited up to 3 s for its own share of the memory. That delay counts as a backlog of the node.

**What failed.** Neither change was kept.

| Change | Result |
|---|---|
| Ignore the waits of a connection that holds most of the used memory | The lost requests started the credits instead, in 4 of 4 runs |
| Count no refusal with `node_memory` or `shard_limit` as lost | No credits in 2 runs with 20 clients, but still in 2 with one. It would also hide an overload that meets a shard's limit |

**Fix.** Both causes were narrower than they had seemed.

- The refusals came from the home's budget of calls, and counted while the shard was not marked silent, which takes a timed-out call. An attempt that is refused within two ticks
  is now no load if one of its shards had sent no vote for four. An overloaded shard that still votes counts as before.
- The memory belonged to *forwarded* requests. A client relays all its held calls at once, before the relay's router has found the leader silent, so the check at their start passed them all. They then kept
  the connection's share for 4.5 s or more, and its calls to healthy shards waited as long. The router now ends such a call after 1 s if its shard has no usable leader and its connection is short of memory.

The same setup on idle cores, with 1,000 of the other client's 8,000 writes/s as transfers from the third row on. A tenth of the first client's calls in those rows went to healthy shards.

| Transfers | Before | After |
|---|---|---|
| 20 clients, failed participants, 2 s | Credits five times, 9 shed | No credits |
| 1 or 20 clients, to a key with a stuck holder | Credits in 2 of 2 runs, 4 and 416 shed | No credits in 2 runs |
| 1 client, failed homes too, 5 s | 45 shed. Of its own healthy calls 2,808 failed, and the longest took 3.5 s | None failed, 0.6 s |
| The same with 10 s | None failed, 4.6 s | None failed, 0.6 s |

A third change ignored a connection's wait for memory while most of its requests were forwarded or waited for a lock. With the second it changed nothing in five runs with timeouts from 0.7 to 3 s, and was removed.

**A wrong first form** ignored every refusal after two ticks without a vote. A worker with long cycles has no votes for that long either, so credits came later: `transfer-hot` at 300,000/s had 117,000 to 248,000
unknown outcomes in four of five runs, against 6,000 to 162,000 beside it. With the limit on the attempt's age, ten such pairs had 121,000 in all against 230,000.

**Measurement.** On a host with a load average above 100, alternating runs differed by up to a third, mostly against the change, in the client's CPU time too. So both builds ran at once on the same eight cores.
`payments` then had 97,000 to 120,000 writes/s against 97,000 to 122,000, and differed by at most 2.4% in each of five pairs.

**Cost.** A forwarded write that has reached a leader which then stays silent for 1 s can end as unknown before its timeout, if its connection has over half of its share.

**What remains.** A holder is [stuck only after a failed query](waiters-of-stuck-holders.md), which takes up to 1.25 s. Until then, 8,000 transfers/s to its key look like a saturated account if its shard votes on other transfers.
They filled the home's budget of calls to that shard, which refused 11 and 17 other transfers in two runs, and started credits in one, without a shed write.
`TestExpectedFailure_PrepareDoesNotWaitForTheUnansweredQueryOfAHolder` shows that wait. The [repeats afterwards](locked-calls-saturate-the-node.md) were a further cause.

**Tests.** `TestTransaction_ThatIsRefusedAtOnceIsLoadOnlyIfItsParticipantVotes` replaces the expected failure, which gave the controller refusals that it no longer gets. `TestOverload_IsInferredFromImmediateRefusalsOnlyWithoutALongWait` has that load, and checks that the server keeps them from the controller.
`TestStream_ServesAHealthyShardWithoutCreditsWhileItForwardsToASilentLeader` had a healthy write wait for 5.5 s.

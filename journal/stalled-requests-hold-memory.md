---
kind: bug
area: overload
status: current
---
# Requests that wait for a failed copyset stalled their connection

## Problem

[A check](check-of-direct-calls-and-credits.md) found that one client with about 18,000 calls for a copyset without a majority got almost nothing from the healthy shards.
A simulation with 400 stalled requests of 24 KiB per second, beside 100 healthy ones, showed three causes.

1. **Memory.** A transaction waits up to 1 s for a vote, and a request up to 2 s for a lock. Each holds the charge of its whole batch meanwhile. At 7/16 of the pool, the 14.7 MB of that check, the node stops reading the connection.
2. **A backlog that was none.** A request counts as load for the first two ticks of such a wait. Little's law then predicted 400 ms for healthy writes that took 5 ms, and their refusal started the credits.
3. **Credits.** The node had stopped counting the waiting requests, but the client had not. They took all its credits, and without a served request the window never grew.

## Options for the memory

| Option | Outcome |
|---|---|
| A window per failed shard in the client | Not built. It needs four implementations, and a client cannot know which keys are locked |
| A separate budget for waiting requests | Not built. It fills too, and then needs the same refusal |
| Refuse with `unavailable` | Not built. Clients repeat that until the deadline, so the same calls would return within 80 ms |
| Refuse every wait of two ticks while the connection is short of memory | Not built. A saturated shard has such waits, and would abort transactions that progress |
| **Refuse as `overloaded` after four ticks, or at the first for a silent shard, while the connection has over half of its share** | Taken. With memory to spare nothing changes |

A step that is still unanswered keeps the decoded batch of its refused transaction for up to 1 s, without a charge. The budget of calls bounds their number.

The expected latency is now at most four times that of the latest results, and a client gets one further credit for each waiting request.

## Calls whose home has failed

An independent check by a model then killed two of six nodes, under 6,000 transfers/s from one Go client, of which half had their home in a failed shard. Its 500 calls/s to healthy shards got no answer for over 5 s.

| Cause | Change | Healthy calls afterwards, one run each |
|---|---|---|
| The client relayed the held calls through a healthy node, whose connection they filled | A stream's request is not forwarded to a shard without a leader while the connection has over half of its share | No stall, but all were shed for 2 to 3 s, in both of two runs |
| Those calls kept the credits of the node that they had last tried | A Go call returns its credit once its shard has no usable leader, or it has failed once | No failure, at most 129 ms |

`fb77374e` had tried half of the second change, and was removed for lack of a gain. That half is now back in the other three libraries, which were not measured.

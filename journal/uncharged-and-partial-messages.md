---
kind: bug
area: overload
status: current
---
# Certificates with few roles could stall a node, lock out its clients or exhaust its memory

## How it showed

An independent check by a model found three ways:

| Fault | Cause | Fix |
|---|---|---|
| 48 imported results with 2 million empty elements each stalled other clients for 7 s | Validation decoded them before authorization, without a count | [Authorize first, and count](authorize-by-effect.md) |
| Connections that sent part of a frame locked out every new client, and so their own revocation | Such a connection is busy, and was closed only if another one waited for its memory | A stalled transfer also ends while a connection waits for admission |
| One `ReadLog` of the role `backup` took ten times the memory budget | gRPC decoded up to 64 MiB for the added services, uncharged | That role's messages have at most 1 MiB, and are charged at 64 times their size before they are decoded |

By the code, unary calls without their message held the budget of calls in the same way. They now end after 30 s, if over half of that budget is in use.

## Options

A fixed timeout for a partial frame would also end a client that is merely paused, which harms nobody while the node has room, and which a test requires to survive. It would free the connections only after 30 s, instead of 2 s.

Counting the elements of each administrative message needs a rule per nested list. The worst case per byte needs none, and costs about 300 KiB for the positions of 167 replicas.

The messages of nodes and administrators stay uncharged. Their calls must not wait behind clients, and those roles can stop the cluster anyway.

The first attempt registered the unary methods as streams without a direction. gRPC runs no interceptor for those, so they also lost their audit line. The test caught it.

## Regressions of the first fix

A second independent check by a model found two regressions and two gaps:

| Fault | Cause | Fix |
|---|---|---|
| An idle node closed the connection of a put that sent 1.7 kB/s, after 31 s (regression) | The timer ran although nobody needed the call's memory, and only 256 KiB counted as progress | It closes a connection only while over half of the budget of calls is in use |
| Three `WatchCuts` of 200 kB blocked another client's put of 30 kB (regression) | The charge of 64 times the size came from the clients' pool, and lasts as long as the stream | The role `backup` has its own pools, of a quarter of that size |
| 2,000 feeds with one byte of their request each locked out gRPC clients | Only unary calls had the timer | Feed, health, reflection and backup streams have it too |
| 60,000 `ReadLog` without a message took 738 MiB at a budget of 256 MiB | That role's calls had no charge | They have their own budget of calls. The peak is 161 MiB |

Counting progress per 4 KiB would only have moved the rate at which an honest call is cut off, and by gRPC's code reads of that size keep the receive window at 64 KiB. A smaller message limit for `WatchCuts` would have left the same block at more streams. Charging the role's calls to the clients' budget would have let it lock them out.

The first test of the slow call passed without the fix: gRPC delivers whole frames of 16 KiB, so the timer began 11 s late. Its value is now twice as large.

A [later change](calls-share-by-certificate.md) gave each certificate a share, charged administrators too, and replaced the factor of 64 and the pools of the role `backup`.

## Cost

One timer and its state per call, other than a request stream. The role `backup` can hold a quarter of the clients' shares in addition, and 256 calls at the lowest budget.

## Tests

`TestFramed_ClosesClientsThatStallInsideAFrameForANewConnection`, `TestCalls_WithoutTheirMessageFreeTheBudgetAfterATimeout`, `TestUnaryCall_FromASlowSenderSucceeds`, `TestSecurity/TheBackupRoleSharesNoBudgetWithClients` and `TestSecurity/TheBackupRoleSendsOnlyBoundedMessages`.

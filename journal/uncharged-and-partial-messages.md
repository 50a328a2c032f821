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

By the code, unary calls without their message held the budget of calls in the same way. They now end after 30 s, as an HTTP body does.

## Options

A fixed timeout for a partial frame would also end a client that is merely paused, which harms nobody while the node has room, and which a test requires to survive. It would free the connections only after 30 s, instead of 2 s.

Counting the elements of each administrative message needs a rule per nested list. The worst case per byte needs none, and costs about 300 KiB for the positions of 167 replicas.

The messages of nodes and administrators stay uncharged. Their calls must not wait behind clients, and those roles can stop the cluster anyway.

The first attempt registered the unary methods as streams without a direction. gRPC runs no interceptor for those, so they also lost their audit line. The test caught it.

## Cost

One timer per unary call.

## Tests

`TestFramed_ClosesClientsThatStallInsideAFrameForANewConnection`, `TestUnaryCall_WithoutItsMessageEndsAfterATimeout` and `TestSecurity/TheBackupRoleSendsOnlyBoundedMessages`.

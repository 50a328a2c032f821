---
kind: bug
area: client
status: current
---
# Requests that did not route around one fault

An independent check by a model found these on real processes.

| Fault | Result |
|---|---|
| The link between one node and the leader is cut | Every write and linearizable read through that node failed, for the whole minute |
| A client cannot reach the leader, and reads an expired record from followers | The read failed at its deadline |
| Shards move while their last known leader is down | Follower and stale reads of 30 of 64 keys failed until the periodic refresh of the routing |
| The leader's table reads hang | 13 to 16 of 60 follower and stale reads failed |

## Cause

A forwarding node never used a relay, so that no request could circle. A follower read went to any usable replica while the leader's link was unusable, so it never reached the probes, which find a relay, a new leader and
new routing. A slow follower read moved only once, and always to the leader.

## Fix

- A forwarding node relays like a client, but never through itself, and never for a request that came from another node.
- Every second attempt of a follower read takes the way of a linearizable one. While there is none it probes, and still tries a follower, because a stale read needs no leader.
- A slow follower read moves to another replica after 0.5 s, then after 2, 8 and 32 s. The answer to an earlier attempt of any read ends the call, so a read that is slow everywhere loses no time.

## Cost

A request takes up to three hops between nodes instead of two. A follower read that needs 10 s runs on three replicas instead of two.

The tests in `internal/router/unreachable_test.go` show each case.

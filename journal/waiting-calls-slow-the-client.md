---
kind: bug
area: client
status: current
---
# Calls that waited for a failed copyset slowed a client's other calls

**Found by** an independent check by a model. A Python client sent 2,000 increments/s to a healthy copyset, and as many to one without a majority. The median of the former rose to 270 ms.

## Causes

1. In Python, Node and Java, every tick of 10 ms sent all calls of a leaderless shard through the router again. Once calls expired, it also scanned all of them twice for deadlines.
2. A transaction with a [locked part](locked-key-fills-the-window.md) is refused at once, and each such call was repeated every 60 ms until its deadline.

## Fix

Deadlines and retry times are in a timer wheel, or a sorted map in Java. A heap would keep finished calls until their deadlines. The calls of a leaderless shard wait in a queue of that shard.
After a refusal that concerns only the call's keys, the backoff is at least 0.5 ms for each delayed call, which is about 2,700 repeats/s in all.

| Python, one run each on a busy host | Median before | After | p99 before | After |
|---|---|---|---|---|
| The load above, in its worst 5 s | 116 ms | 7 ms | 774 ms | 568 ms |
| 1,000 transfers/s to a locked key, and 1,000 free writes/s | 375 ms | 4 ms | 1,072 ms | 323 ms |

Most of the remaining p99 is Python's garbage collection of the 60,000 waiting tasks: without full collections it was 11 to 140 ms. A run without any collection had a median of 79 ms after 40 s, which was not examined.

**Cost.** With 10,000 calls in a backoff, one that was refused for a lock is repeated up to 5 s after the lock has ended. New calls do not wait.
With 1,000 calls in flight, three alternating runs on a busy host show no cost beyond their spread: 19,000 to 21,000 calls/s before and 17,000 to 23,000 after in Python, 35,000 to 67,000 and 37,000 to 64,000 in Node, and 75,000 to 111,000 and 75,000 to 119,000 in Java.

**Tests.** The programs `lifecycle` of Python and Node count the attempts of ticks. Java has no such test. `TestLockedCalls_AreRepeatedAtABoundedRate` covers all three.

## The backoff had no cap

A further independent check by a model noticed that the 0.5 ms counted the delayed calls of all keys. Beside 30,000 of them, the third refusal for a short lock delayed any call by 7 to 15 s.
A fixed cap would lift the bound on the rate: 5 s allows 16,000 repeats/s for 60,000 calls. So the backoff of a call now at most quadruples with each refusal, from 10 ms.
That costs about five more attempts for each call that stays locked. `TestLockedCalls_DoNotProlongAShortLockOfAnotherKey` covers all four libraries. The Go client did not have the bug.

**Python's p99 is not fixed.** Each of 60,000 waiting calls has 26 objects, including the caller's task, and a full collection took 304 ms. Only `gc.freeze` or other thresholds would avoid that, and they belong to the application. No smaller call was attempted.
It is a known issue with an expected failure.

## Follower reads and credits

A later independent check by a model found two more ways in Python, Node and Java. A `follower` or `stale` read of a failed shard waits in no queue, so 200 reads/s became 100,000 attempts/s. Those reads now have the bounded rate too,
and so can be repeated as late after the shard's return. A call that waited for a leader without an attempt kept its credit, so 5 of 298 writes to a healthy shard of that node were applied. It now releases it, as in Go.
`TestFollowerReads_OfAFailedShardAreRepeatedAtABoundedRate` and `TestCall_ThatWaitsForALeaderHoldsNoCredit` cover them.

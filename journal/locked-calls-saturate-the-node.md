---
kind: bug
area: client
status: current
---
# The Go client's repeats for a locked key saturated a healthy node

**Found by** an independent check by a model, and reproduced with the setup of [a failed copyset](failed-copyset-starts-credits.md). Its intent held one key, to which up to 20 clients sent 8,000 transfers/s from all healthy shards.

**Cause.** A transfer whose part meets a stuck holder is refused at once, and the Go client repeated it every 60 ms until its deadline. That is over 250,000 attempts/s with a timeout of 2 s.
The other libraries [bound that rate](waiting-calls-slow-the-client.md). The Go client relied on its window, which is per home shard, and which these calls never filled.

**Fix.** The backoff after `key_locked` is 0.25 to 0.5 ms for each unfinished call that has had one, and at most 2 s. It counts from the attempt's start, so a call that has waited in the node gets no further delay.
`participant_failed` keeps its short backoff, because every failover causes it for all transfers in progress.

| Writes that another client shed, of 112,000 | Runs |
|---|---|
| Before, with 20 clients and a timeout of 2 s | 0 and 1,557 |
| Every refused write is a sample for the hot slots, with 1 to 20 clients and 2 to 5 s | 25, 2,243, 2,287 and 39,467. Not kept |
| The backoff, with the same four loads, twice | 0 in seven runs, without credits. 1,180 in one, whose credits began in the first second |
| Both, in eight runs | 0. That is no evidence against one in eight, and an overload of `transfer-hot` had more unknown outcomes in two of four pairs. Not kept |

**Wrong guess.** The first second, in which the holder is not yet stuck, seemed to be the cause. The credits began later, and lasted for as long as the load.

**Cost.** With 4,000 such calls, one is repeated up to 2 s after the lock has ended, and keeps its place in the window meanwhile. Up to about 160 calls are repeated as soon as before, apart from their first few repeats. New calls do not wait.

**Test.** `TestSubmit_RepeatsLockedCallsAtABoundedRate` had 125,485 attempts for 2,000 calls, and allows 30,000.

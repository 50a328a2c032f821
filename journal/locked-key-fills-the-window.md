---
kind: bug
area: transactions
status: current
---
# Requests for one locked key failed the writes of free keys

**Found by** an independent check by a model, after the fix for [stuck holders](waiters-of-stuck-holders.md). A copyset without a majority left an intent on a shop's balance, which one client kept incrementing.

## Causes

Each request waited for 2 s in the shard, and was repeated until its deadline. So their number grew to the rate times the timeout.

1. They filled the Go client's window of 8,192 calls for the shard. The other libraries have no window, and filled the shard's limit of 16,384 instead.
2. Each attempt counted as backlog for two ticks and was never served, so an idle node started credits.

## Fix

- A request that meets a stuck holder is no load from the start. It waits only while its shard has at most an eighth of the worker's free room, and is otherwise refused as `shard_backlog`.
  That bound is in the node, so it also holds for many clients, old ones, and forwarding nodes.
- A transaction whose other part is locked is refused at once by a healthy home, so the node's bound does not apply. While calls wait for its window, the Go router returns such a refusal instead of repeating it.
  The other libraries [slow those repeats](waiting-calls-slow-the-client.md).

Giving up the slot during the backoff was not built: a call spends 2 s in the node for each 60 ms of backoff.

| Load, one run each | Failed writes of free keys before | After |
|---|---|---|
| Go, 1,000/s locked with 30 s, and 4,000/s free | 33,618 of 100,000 | 0, also with the old client |
| Go, 3,000/s locked with 2 s, and 100/s free | 1,388 of 2,500 | 0 |
| Python, 1,000/s locked with 30 s, and 1,000/s free | 1,013 of 25,000 | 0 |
| Go, the first load as transfers to the locked key | Not run | 0 |

**Cost.** Beyond about 3,600 requests in the shard, those for the locked key fail before their deadline, as not applied.

**Tests.** `TestWrites_ThatMeetAStuckHolderAreNoLoadAndLeaveRoomForOtherKeys` and `TestSubmit_ReturnsALockedKeyInsteadOfKeepingAFullWindow`.

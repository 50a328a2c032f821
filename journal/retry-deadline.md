# A retry that outlasts the retention

## Problem

With three followers paused for 6 s, one increment with a retention of 5 s applied twice. The leader evaluated it, answered "unknown" after 2 s, and kept
its entry. The client retried, as it does until its deadline. When the followers returned, the entry committed, its idempotency record had already expired, and
the retry was evaluated as a new write. A node's own retries for an HTTP request did the same.

The order can also be the reverse: the first attempt waits in a socket while the retry succeeds, and arrives after the retention. So the first attempt needs
the protection too, and only the shard can provide it.

## Options

| Option | Verdict |
|---|---|
| Stop retrying at the end of the retention, by the client's clock | Not built. It does nothing for an attempt that is already on its way, or for a client whose machine was suspended. |
| Raise the retention to the call's timeout, and rely on `timeout_ms` | Not built. The transit estimate errs toward short delays by design, and a key with a retention of 1 s would stay for the command's whole timeout. |
| Send a session beside the idempotency key | Not built. It is exact, but each such write would log its response twice, and nodes would need sessions for their local attempts. |
| Keep every record for a grace period, and judge it by the call's start | Not built. It would also cover a caller's repeat that starts within the retention and is delayed beyond it. But it changes what replicas discard and checksum, and keeps short-lived tokens for minutes. |
| One retry deadline in cluster time for all attempts, and a record that lasts until then | Chosen. It adds 9 bytes to the request and nothing to the log. |

## Two clocks

The deadline is in deadline time, because a client knows only cluster time. The record expires in retention time. Their difference only grows, so a record that
has expired implies a deadline that has passed. A rewind breaks that: it lets retention time gain on deadline time.

The first design reused the sessions' epoch check. That was not enough, because a rewind leaves the shard's list once time has passed it again. After a rewind of
20 s, an attempt with a deadline 5 s ahead is acceptable again from second 20 to 25, when its record is long gone. A shard therefore keeps the highest time and
version of all its rewinds, and refuses an older epoch until an hour after that time. The refusal carries the current epoch, so a first attempt is repeated once.

A deadline in retention time would have needed none of this. But retention time falls behind cluster time by each shard's downtime, which a new client cannot
know, so every command would have paid a refusal, and would have ended as unknown whenever its first attempt met a failover.

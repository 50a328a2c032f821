---
kind: decision
area: retries
status: current
---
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
| One retry deadline in cluster time for all attempts, and a record that lasts until then | Built first (`87baa06`), and not enough: see below. |
| A repeat extends the record to its own deadline | Not built. The extension is in the entry that stalls, and a repeat that reaches no leader extends nothing. |
| **The deadline, and a grace period on every record** | Chosen. It adds 9 bytes to the request and 2 or 3 to the record. |

## A caller's repeat

The first version protected a call only from its own attempts, and called the rest the meaning of a retention. A review showed why that is wrong. A caller repeats a write after 2.5 s
of a retention of 5 s, three followers stall for 3.5 s, and the client's retry of that repeat applies it again. The caller kept every rule.

So a record now counts for each call that *started* within its retention, and stays stored until the last such call's deadline. I had rejected that, because I assumed that replicas would have to
discard and checksum records by a new rule. They do not: the stored expiry includes the grace period, and the record's version, which was always 1, tells where the retention ends.
A call that starts later executes again, to the millisecond, as before.

The grace period costs space, and bounds how long a call can be retried. A whole retention would double the space of short-lived tokens, and a fixed hour would multiply it. A quarter costs 4% at
the default of 24 hours, because of the limit of 55 minutes. The minimum of 30 s is the commands' default timeout. A call that waits for a leader beyond its deadline gets no new one, because it may be such a repeat.

## Two clocks

The deadline is in deadline time, because a client knows only cluster time. The record expires in retention time. Their difference only grows, so a record that
has expired implies a deadline that has passed. A rewind breaks that: it lets retention time gain on deadline time.

The first design reused the sessions' epoch check. That was not enough, because a rewind leaves the shard's list once time has passed it again. After a rewind of
40 s, an attempt with a deadline 30 s ahead is acceptable again from second 40 to 70, when its record is long gone. A shard therefore keeps the highest time and
version of all its rewinds, and refuses an older epoch until an hour after that time. The refusal carries the current epoch, so a first attempt is repeated once.
Clients and nodes keep that epoch. At first the nodes did not, and after a rewind each HTTP write took two entries, and 15 of 20 ended as unknown in a stall of 4 s.

A deadline in retention time would have needed none of this. But retention time falls behind cluster time by each shard's downtime, which a new client cannot
know, so every command would have paid a refusal, and would have ended as unknown whenever its first attempt met a failover.

## Earlier releases

A leader of an earlier release ignores the deadline. During an upgrade, an independent check therefore still applied 10 of 12 calls twice, with the new client. Until the cluster has format version 3, the client
and forwarding nodes now stop after half of the retention, once an attempt is unknown. That is the first option above, with its gap. Nothing protects the retries of an earlier client, because each looks like a new call.

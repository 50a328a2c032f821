---
kind: bug
area: time
status: open
---
# A start without the late minority ends its TTLs early

**Found by** an independent check by a model, on real processes, after the fix for [a late minority](late-minority-starts-ttls-early.md).

**How it showed.** Seven nodes stopped for 14 minutes. The three of one shard booted with the time of their stop, took a put with a TTL of 5 minutes, and stopped again.
The other four started with right clocks. When the three returned, the record was gone, within a minute of its put and without `accept-clock`. It survived if all seven started together, or if the outage was 8 hours.

**Cause.** Only the three have stored the flag of early TTLs. The four believe their wall clocks and confirm that time, which the three then follow.

**What any fix costs.** In a second run, the three start right after the stop with right clocks, take the put, and stop. The four start 14 minutes later.
Every node reads the same clocks and messages in both runs, and the record is overdue in the second. So a fix that keeps it in the first expires it late in the second.
That does not prove that no fix exists, because late expiry loses nothing.

**Attempts.** Three prototypes were built, and none was kept.

- (a), 4 lines: while most wall clocks are unknown, `confirmClusterTime` starts TTLs no earlier than cluster time plus `MaxBelievedOutage`.
- (b), 27 lines: `selectStart` continues from the stored time unless most nodes of every shard have reported.
- (c), 12 lines: a node that starts with the flag subtracts the step from its stored time, at most `MaxBelievedOutage`, from `Bounds.Expiry`. It keeps that delay in memory.

Each passed the script, its control, and the simulations `TestOutage_*`, `TestStoredTime_*` and `TestHasEarlyTTLs_*` at their default seed. Those simulations therefore do not show the costs below.
The table has the lifetime of a record with a TTL of 5 s, on seven real processes. The first two rows follow a stop of 2 minutes with right clocks. Each run ended 40 s after the put.

| Start | Unchanged | (a) | (b) | (c) |
|---|---|---|---|---|
| Staggered: the shard's three take the put, and then the others start (two runs) | 15 s | **Over 40 s** | **Over 40 s, and `status` asks for `accept-clock`** | 15 s |
| Without one voter of the shard | 5 s | 5 s | 5 s | 5 s |
| The script, with the put after the three have returned | Under 40 s | Not run | Not run | **Over 40 s** |

- (a) adds 15 minutes to every TTL that a minority starts, also with right clocks. A deadline cannot be shortened once the others confirm the time.
- (b) makes an ordinary staggered start need an operator. Until then no expiry makes up for the stop: a record with a TTL of 60 s from before it still existed.
- (c) costs those two starts nothing, but **still lost the record**, 35 s after its put in two of two runs, when the three restarted one at a time after their return. The confirmation clears the flag, and the next save replaces the time from which the step counts.
  A shard also has one expiry time, so the delay lengthens new TTLs too.

**Not built.**

| Option | Obstacle |
|---|---|
| (c) with the delay in the shard's log, until `GetLastExpiry`. This is the most promising | It must commit before any leader, also one without the flag, uses the new time. Today's `ExpiryDelay` is written only with a membership, and is limited to 10 s. All TTLs of the shard would be up to 15 minutes longer until the longest has ended |
| (b) with an automatic step once most nodes of every shard have reported no flag | Most nodes must step together, which needs a new protocol |
| Refuse TTLs until most wall clocks are known | A shard would need most nodes of the cluster after every start |

**Test.** `test/repro/absent_late_minority_ends_ttls.py` is an expected failure.

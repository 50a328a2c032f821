---
kind: check
area: testing
status: current
---
# Independent check on separate machines

A model that wrote none of the code listed the promises of the design and of `docs/`, recorded client histories under real faults, and checked them.

**Result.** At 3cbcd3b, the main fault schedule lost no write and gave no wrong answer, its slowest failover took 887 ms, and 10,000 simulation seeds passed ([third check](#third-check-after-the-last-fix)).
The combined schedule passed at 5289661, two fixes earlier. At 60a7f44, one failover took 1.4 s, which missed the target of 1 s ([finding 7](#7-a-failover-took-14-s-when-the-old-leader-still-answered-pings)).
That was in the [second check](#second-check-after-the-write-path-changed). The sections before it describe the first, whose three defects are fixed; one of them
[broke exactly-once](#1-two-wrong-clocks-of-five-moved-shard-time-by-a-day).

## Setup

Seven 4-vCPU virtual machines in five zones, two client machines, TLS, 40 shards of five replicas. Three nodes (C, D, E below) are alone in their zones and so hold
every shard. Segments of 2 MiB, a replay budget of 16 MiB and a retention budget of 48 MiB give each node about 15 flushes and 2 truncations per second, and make an
outage of 20 s need snapshots. Three recorders ran for 370 s:

- `onelog chaos --endpoints`, with Porcupine and replica checksums.
- `onelog bench --keys 200000 --rate 10000 --timeout 60s`, verified.
- HTTP probes of the checker's own, which share no code with the product. Through each node: increments with idempotency keys, repeated until definite;
  linearizable, follower and stale reads of those counters; keys with TTLs of 3 s, 5 s and 1 h; `/readyz`. All times come from a client's clock.

## Main schedule

| Second | Fault | Evidence that it took effect |
|---|---|---|
| 8 | Power loss on C and D | A file that was overwritten twice a second without a sync went back to its last synced content |
| 28, 274 | Power loss on all nodes | The same, on all seven |
| 47 | C and D partitioned for 11 s | Requests through them failed |
| 66, 80 | One-way partitions of 8 s: E cannot send, then C cannot receive | The same |
| 96 | Three-way partition for 14 s, no majority anywhere | No acknowledged write |
| 122 | Two nodes paused for 20 s | Timeouts, then snapshots on both |
| 152 | C's disk limited to 20 operations per second for 14 s | A sync took over 7 s, and C gave up its leaderships |
| 174, 186 | D's disk full, then also C's and E's, until 208 | `no space left on device` in three logs |
| 222 to 243 | C's clock a day ahead and D's a day behind, overlapping | The machines' dates |
| 250 | D's data directory rolled back by four minutes | `old disk` in its log, then erasure and 41 snapshots |
| 290 | E's machine destroyed, and replaced by an empty one after about 36 s | Empty data directory, then all its replicas back |

| Run | Chaos operations | Probe requests | Bench writes | Violations |
|---|---|---|---|---|
| Main, 630129b | 339,893 | 181,903 | 3,489,144 | 0 |
| Combined, 35778aa | 340,810 | 148,587 | 1,618,049 | All three recorders, from finding 1 |
| Main, d40bdad | 271,269 | 176,147 | 3,674,568 | 0 |
| Main, ee44192 | 302,321 | 184,847 | 3,675,122 | 0 |
| Combined, ee44192 | 196,910 | 136,965 | 2,764,496 | 0 |
| Main, ff9701b | 335,832 | 169,426 | 3,658,325 | 0 |

At ff9701b the main schedule ran once, and the combined schedule was not repeated. Checksums were equal on 41 shards, and the cluster ended healthy. The 15 timed starts
after power loss were ready in 0.4 to 0.8 s, the old disk in 5.9 s and the new machine in 3.6 s. Bench saw 47,745 refusals as `overloaded` and no unknown outcome, all
during the three-way partition or with three full disks. The longest write gap was 20.6 s; those disks were full for 22 s. E's log for its last 28 s before destruction was not kept.

## Promises, in the main schedule at ee44192

| Promise | Evidence | Verdict |
|---|---|---|
| 1. Acknowledged writes survive power loss | 3,418 sums, 1,529,582 direct replica reads, equal checksums on 41 shards, 158,028 balances, 14 probe counters | Held; see the first limit below |
| 2. Linearizable, exactly once | 281,641 operations in Porcupine, 41,551 retries; 35,925 probe increments, 37,860 probe reads, 1,444 repeats at the end | Held after finding 1 |
| 3. No read before catching up | 47,809 stale reads through restarted nodes were at least as new as the writes acknowledged before the restart | Held |
| 4. No success without a majority | None of the 120 probe writes and linearizable reads that began on a side without a majority succeeded before the heal | Held |
| 5. Rejoin within 30 s | 16 starts after power loss, ready in 0.4 to 1.1 s | Held, at this size |
| 6. Old and empty disks | Old disk detected, rebuilt and ready in 5.7 s; new machine in 2.6 s; no wrong answer through either | Held; votes were not observed |
| 7. Batching adds no latency | | Not checked |
| 8. A slow shard pins no others | The log never exceeded 48 MiB. Replay bytes reached 21.8 MiB, above the budget. In earlier runs such samples (up to 26.5 MiB) were brief, except for 18 MiB on a full disk | Not checked per shard |
| 9. Snapshots stall no other shard | No bench error during the rebuilds. At d40bdad the p99 per second was 50 to 240 ms both before and during the last one | No stall seen; too noisy for a ratio |
| TTLs and idempotency records last despite a minority of wrong clocks | 29,270 checks in chaos; of 1,139 probe TTLs none ended early or late; 300 keys of 1 h remained | Held after finding 1 |
| Versions are never reused | 453,051 checks | Held |
| A full disk gives an error, and recovers | One full disk caused no client error. With three, writes stopped, reads of keys without a TTL went on, and writes resumed within about 1 s of free space | Held |
| Automatic recovery, no hang | Increments and linearizable reads through every node resumed within about 2 s of each heal. The probes timed out only on nodes that were paused, destroyed or losing power. No server exited by itself | Held after finding 2 |
| The engine writes no WAL | `engine_wal_bytes` was 0 on every node | Held |

Bench saw 32,105 refusals as `overloaded` and no unknown outcome, all while no majority could commit or just afterwards. At d40bdad, 370 refusals came in the
seconds before and at the first power loss, when the p99 was 400 to 860 ms; their cause was not found.

## Combined schedule

290 s, in order: a rollback during power loss on all nodes, with two more power losses 4 s apart; two wiped disks, then two power losses on all nodes within 10 s;
power loss and restart with all seven disks full; the clock step of finding 1; the same with clocks a day behind (added for ee44192); a client partitioned for 14 s
between those two; 5% packet loss with reordering and a restart; power loss on all nodes with slow disks.

At ee44192 nodes were ready within 5.5 s of a start. The exceptions waited for the fault to end: 12.7 s on full disks, and 9.7 s for a majority of agreeing clocks.

## Findings

### 1. Two wrong clocks of five moved shard time by a day

Set the clocks of C and D a day ahead. Cut the power on all nodes. Start C, D and E, and the others 10 s later. Correct the clocks.

- All 300 keys with a TTL of 1 h were gone, and so were the idempotency records of 1 h. A repeated increment was applied twice.
- Shard time stayed a day ahead, so new TTLs of 3 s had not ended after 145 s.
- About 30 s after the correction, every session write of the Go client began to fail with `session_expired`, and did so to the end of the run.
- `status` said healthy, `/readyz` returned 200, and no node logged a warning about it.

Cause: `Replica.getTime` required that a majority of the voters' clocks was known, and took the median of those. With three known, two decided.
`GetMedianClockOffset` had the same form. `docs/guarantees.md` excused only the case that most of a shard's clocks are ahead.

ee44192 accepts a time only if a majority of all voters' clocks agrees with it. In the same scenario the three nodes then refused requests until the others started,
and nothing expired early. Remaining: if a majority of clocks is ahead, session writes are refused until real time reaches shard time. That is documented, but
`status` did not show it. It now names such shards, from each leader's shard time minus its cluster time. Followers are not asked, because an isolated one with a
slow clock would report every shard. Lowering shard time was rejected: it would revive expired records on some replicas only, and let expired session retries execute again.

### 2. Forwarded requests failed for up to 13 s after a partition healed

At 630129b, after a partition of 14 s, the Go client resumed at once, but HTTP requests stalled for 6 s on all nodes and for 13 s on one. The delays match TCP's
retransmission backoff on the routers' old connections, which neither the simulated network nor the chaos proxy has. e9b99eb replaces a silent connection. At d40bdad
the same partition ended within about 1 s.

### 3. Full disks were reported as a missing leader

The error was `no reachable leader; last error: a majority of shard N stores no entries`. Since e9b99eb it says that the disks are full or stalled.

## Second check, after the write path changed

Another model that wrote none of the code reviewed the changes from 9714680 to 60a7f44, and repeated the check on the same setup with new probes and a new checker.

- The main schedule ran for 385 s. It gained four pauses of 1.8 s, 4 s apart: C and D, E, C and D, and another node. Its long pause hit C and D.
- The combined schedule ran for 262 s, with the same steps. Its slow disks had 300 operations per second.
- A second `bench` wrote 100 values of 8 KiB per second, whose entries the log does not copy on the worker.
- Each record with a TTL replaced an older one without, so that a compaction which discards the expired value could expose the older one.
- After nine responses of a clean history had been altered, the checker reported each kind. That test did not cover its checks of promises 3 and 4.

| Run | Chaos operations | Probe requests | Bench writes | Wrong answers or lost writes |
|---|---|---|---|---|
| Combined, 5289661 | 210,887 | 482,438 | 2,348,976 | 0 |
| Main, 5289661 | 346,474 | 765,354 | 3,604,903 | 0 |
| Main, 60a7f44 | 262,592 | 697,800 | 3,753,810 | 0 |

Each ran once. Two earlier trials at 41d3d63 tested the scripts. In the second, the probes reused the keys and idempotency keys of the first, so their history was invalid;
the other recorders found no violation in either.

| Promise | Evidence in the main schedule at 60a7f44 | Verdict |
|---|---|---|
| 1. Acknowledged writes survive power loss | 2,966 sums, 1,517,138 direct replica reads, equal checksums on 41 shards, 159,258 balances, 128 probe counters. Each power loss reverted the unsynced file | Held; see the first limit below |
| 2. Linearizable, exactly once | 244,542 operations in Porcupine, 36,355 retries; 219,499 probe increments, 209,187 linearizable and follower reads, 5,510 repeats at the end | Held |
| 3. No read before catching up | 130,181 stale reads through restarted nodes were at least as new as the writes acknowledged before the restart | Held |
| 4. No success without a majority | None of 489 probe requests that began and ended on a side without a majority succeeded | Held |
| 5. Rejoin within 30 s | 16 starts after power loss, ready in 0.3 to 1.1 s | Held, at this size |
| 6. Old and empty disks | Old disk detected, rebuilt and ready in 5.1 s; new machine in 3.7 s | Held; votes were not observed |
| 7. Batching adds no latency | | Not checked |
| 8. A slow shard pins no others | Replay bytes exceeded their 16 MiB in 126 of 5,088 samples, up to 23.9 MiB: after the three-way partition, and from the slow disk to the end of the full ones. The slow disk's log had 50 MiB for 7 s, one segment above its budget | Not checked per shard; **both budgets were exceeded** |
| 9. Snapshots stall no other shard | No bench error during the rebuilds. The p99 per second was 17 to 98 ms during the last, and 17 to 43 ms before it | No stall seen; too noisy for a ratio |
| TTLs last despite a minority of wrong clocks | 25,514 checks in chaos; 4,052 probe reads before an expiry and 4,946 after it; 600 keys of 1 h remained | Held |
| An expired record hides older ones | None of 9,328 reads returned the replaced value | Held |
| Versions are never reused | 394,867 checks | Held |
| A full disk gives an error, and recovers | One full disk caused no client error. With three, writes stopped, and resumed within about 1 s of free space | Held |
| Failover within 1 s | Longest write of the Go client in 11 failures of a minority: 509 to 838 ms in ten, and 1,372 ms in one. HTTP increments through other nodes: at most 820 ms | **Missed once** |
| Automatic recovery, no hang | Increments through every node resumed within about 1 s of each heal. No server exited by itself, and the cluster ended healthy | Held |

The `payments` bench had no unknown outcome. Of its 82,566 refusals, 82,414 came while no majority could commit, 81 just after the three-way partition or the last power loss, and 71 in finding 7.
The engine's WAL counter was not read this time.

In the combined schedule, nodes were ready within 3.4 s of a start, except while they waited for a majority of agreeing clocks (10.5 s) or for disk space (11.8 s). With all disks slow,
writes were refused for most of 16 s after the restart, and probe increments stopped for up to 4.4 s. Both ended with the fault.

### 4. Steady followers did not count their memtables

Found by review. A follower that appends without the Raft library has no output, so the worker skipped the step that updates its memory use. Only the audit, every 5 s, did that.
Flushes and throttling were therefore up to 5 s late on four replicas of five. 4,000 seeds had passed, because none compares a follower's memtable with its budget.
d80455a fixes it, with a scenario that does.

### 5. Nodes that returned from a pause looked like saturation

Found by review. Their pings are answered late, so the client lengthened its timeouts, and noticed the next failure after more than 1 s. Since 5df1857 a late answer does not count
if another node answered promptly meanwhile.

### 6. A failover took 1,380 ms at 5289661

It followed the last of the four short pauses. The [scale runs](separate-machines.md) had shown the same duration: a candidate holds probes during its election, and the client took
their latency as a reason to wait 1 s before the next. 60a7f44 limits that delay while the shard has no usable leader. The same pause then cost 543 ms.

### 7. A failover took 1.4 s when the old leader still answered pings

At 60a7f44, C could not receive from its peers, but clients reached it. One write took 1,372 ms, and 71 were refused. The same fault cost 639 ms at 5289661, and 558 to 684 ms in 11 repeats at 60a7f44.

The probable cause is the remainder of finding 6: such a leader is usable, so the limit on the delay between probes does not apply. A router test with a stalled leader and probes that are held
for 200 ms misses 1 s at 60a7f44, and passes if the limit applies to all probes. The cluster's run has no trace of its probes, and that change, 3cbcd3b, was left to the third check.

### Reviewed without a finding

Votes, leases, membership changes, checksums and reads after a follower has dropped the library's instance; the task backlog; reused request IDs; shared log entries; the flush lag;
the import fence; the resumed restore; and the discarding of expired values. For the edits to tests, see [simulation.md](simulation.md#review-of-corrected-tests).

## Third check, after the last fix

A third model that wrote none of the code ran the main schedule once at 3cbcd3b, on the same setup with TLS. **It was not an identical repeat:**

- The earlier scripts had been deleted. The schedule, the HTTP probes and their checker were rewritten from this file. One more Go client sent up to 1,000 increments per second.
- The four short pauses came 30 s late, as the load ended. They were repeated on the same cluster in a run of 90 s, followed by six partitions of 3 s in which C or D could not receive from its peers.
  That run had no HTTP probes and no large values.

| Run | Chaos operations | Probe requests | `payments` writes | Wrong answers or lost writes |
|---|---|---|---|---|
| Main | 396,696 | 477,935 | 3,610,271 | 0 |
| Pauses and one-way partitions | 97,110 | | 859,639 | 0 |

| Promise | Evidence in the main schedule | Verdict |
|---|---|---|
| 1. Acknowledged writes survive power loss | 4,438 sums, 2,112,328 direct replica reads, equal checksums on 41 shards, 159,778 balances, 56 probe counters. Each power loss reverted the unsynced file; E's record of the last was lost with its machine | Held |
| 2. Linearizable, exactly once | 364,134 operations in Porcupine, 53,219 retries; 195,087 probe increments, 149,045 linearizable and follower reads, 2,240 repeats at the end | Held |
| 3. No read before catching up | 94,986 stale reads through restarted nodes | Held |
| 4. No success without a majority | None of 250 probe requests on a side without a majority succeeded | Held |
| 5. Rejoin within 30 s | 15 starts after power loss, ready in 0.5 to 1.3 s | Held, at this size |
| 6. Old and empty disks | Old disk detected, rebuilt and ready in 4.0 s; new machine in 4.1 s | Held; votes were not observed |
| TTLs and versions | 37,826 and 584,702 checks in chaos; 4,020 probe reads before an expiry and 1,952 after it, none of a replaced value; 602 keys of 1 h remained | Held |
| Automatic recovery | Increments through every node resumed within 1.2 s of each heal or of free space. The cluster ended healthy | Held |

After eight responses of this history had been altered, the probes' checker reported each kind, including those of promises 3 and 4.

| Fault | Slowest write of any Go client, ms |
|---|---|
| Power loss on C and D | 554 |
| C and D partitioned | 751 |
| E cannot send | 613 |
| C cannot receive | 546 |
| C and D paused for 20 s | 887 |
| C's slow disk, D's full disk, D killed for the rollback | At most 200 each, so these may have caused no failover |
| E destroyed | 633 |
| The first short pause, as the load ended | 783 |
| The four short pauses, repeated | 596, 563, 562, 508 |
| C or D cannot receive, alternately | 758, 710, 721, 711, 660, 665 |

No failover took 1 s. That does not prove that finding 7 is fixed: it appeared in one of 12 such faults at 60a7f44, and this check had seven. Processor speeds vary between machines and runs.

`payments` had no unknown outcome and 222,483 refusals: 7,545 during or just after the three-way partition, and the rest with three full disks. That is 2.7 times the second check's count; the cause was not traced.
The bench of large values had one refusal while C could not receive.

**The fix.** Review found no defect. It changes only when probes are sent, and the limit still grows when pings are late. Its test failed 20 of 20 runs with the earlier `probe.go`, and passed 20 of 20 with the fix.
A slow shard whose nodes answer pings promptly can now be probed more often; that cost was not measured here.

**Simulation.** Seeds 1 to 10,000 passed (26,586,903 checked operations, 12 machines of 8 vCPUs, under 5 minutes), and so did seeds 1 to 480 of the flush lag test.

**Not run:** the combined schedule, the crash-point tests, promises 7 to 9, and the engine's WAL counter.

## Limits

- This power loss drops the page cache, but keeps direct writes and tears no block. The log uses direct writes, so only the simulation can show a missing log sync.
- A node held at most about 170 MiB of tables, so restart and rebuild times say nothing about real sizes.
- A stale read can be forwarded, so the check of promise 3 shows what clients see, not which replica answered.
- Not covered: bit flips, failed syncs, backup and restore, fleet changes, replacement of a node that stays down, roles, and overload.
- The fault scripts and the probes depend on the test machines, and are not in the repository.

## After the new write path

A checker that had written none of the code ran `chaos` with three seeds (369,058 operations, 146 faults) and its own checker (713,304 operations,
68 faults) on `03c99ce` and `bc8ce3a`, without a violation. Directed cases found these:

| Finding | Result |
|---|---|
| Three nodes that were paused during `recover` served old data for about 15 ms after they resumed, and once acknowledged a write | Fixed: the end of a pause of 2 s now counts as a start |
| An `Idempotency-Key` with a parameter was another key | Fixed |
| A list with a dead endpoint of one cluster and a live one of another is accepted unless the cluster is named | Left: a dead endpoint tells nothing |
| The simulation overrode disk waits that need no operator | Tightened |
| `read_before_catch_up` is detected only by a unit test, the clone test never clones a leader, the quick `chaos` test has no fault of followers alone, and no test asserts a session write's result while shard time is ahead | Left |

## After the fixes to retries, recovery, damage and full disks

A model that wrote none of the code checked six commits from 5a9909d to 5c03f95, with a driver and a checker that share nothing with `chaos`.

**Method.** Five or seven processes with 16 shards ran on six cores of a shared host, each in its own network namespace, so partitions also cut forwarding and clients.
The Go client, HTTP and unary gRPC sent about 2,300 requests per second: bounded increments that were repeated until definite, transactions with retentions of 1 ms to 3 s,
puts, compare-and-set, deletes, TTLs, scans and all three kinds of read. Each transaction incremented a marker of its own, so the final state shows how often it executed, also after an
unknown outcome. The checker orders each key's operations by version, and compares that order with the values and with real time. It reported each of 11 alterations of a clean history.

The faults were kills, pauses, one-way and random partitions, restarts of all nodes, empty, old and alternating directories, drains, changes of the replica count, bit flips and full disks, also combined.
For a power loss, each node's ext4 loop device was shut down without a journal flush. All 62 of them discarded an unsynced file on every node.

**Result.** 13 runs with 305 faults and 5,195,589 requests had no violation. Three of them ran at 5c03f95, with 62 faults and 1,183,851 requests.

| Promise | Evidence | Verdict |
|---|---|---|
| 1. Durability | All 761,966 acknowledged transactions were present at the end, and `verify` passed after each run | Held |
| 2. Linearizable, exactly once | 3,473,679 ordered operations and 157,555 equal repeats. No marker exceeded 1, including those of 112,531 unknown outcomes. None of 12,954 refused transactions was applied | Held |
| 3. Stale reads | None of 635,922 missed a write that was acknowledged 10 s earlier | Held; the answering replica was not observed |
| 4. No success without a majority | None of 10,949 requests succeeded | Held |
| 5. Rejoin | Healthy within 5.5 s of each fault's end, and within 16.1 s with 60,000 further writes per second offered | Held, with at most a few hundred MB |
| 6. Old and empty disks | No write was lost when one of its three replicas returned old or empty while the other two were down | Held |
| Deletes and TTLs | 352,912 reads | Held |
| Backup and export | 13 of each during faults had every earlier acknowledged write, whole transactions and the matching idempotency records | Held |

The reported faults in retries, recovery, backup, import, bit flips, full disks, host names and log output were repeated as reported, and none recurred. Variants found these:

| Finding | Result |
|---|---|
| A volume that was mounted just after its node had started was overwritten when the controller adopted the node. With five nodes, 19 of 40 balances were unreadable for good, and `recover` found nothing to do | Fixed by 3b386df: the directory was unchanged in 7 of 7 rounds |
| While a shard's leader runs release 1.0.0, one call with a retention of 1 s applies twice after a stall of 6 s, also from the new client (10 of 12 calls). So does one from the client of 1.0.0 at format version 1 | Open. No call applied twice in a fully upgraded cluster |
| Three empty starts 1 to 4 s apart, followed by the real directories, left shards without a leader in 16 of 20 rounds. If the data is slow to copy, only the metadata group stops. `recover` then lost one acknowledged write in one of five rounds | Open, and [documented](former-stores.md). Since 54ef2aa, `status` and `trust-disks` name the cause |
| A start without `log/` or `tables/` marked an intact store as damaged for good | Fixed by 2dff536 |
| One block that is damaged on all five replicas delayed writes to the shard's other keys by 6 to 18 s during an import, with a replay budget of 16 MiB | Open. No answer was wrong, even with half of the blocks damaged |
| A data directory of release 1.0.0 keeps mode 750, and its files 644, after an upgrade | Open |
| `verify` waits for its timeout once per leaderless shard: over 5 minutes for 21 | Seen at 5a9909d, and not repeated |

**Not checked:** promises 7 to 9, failover times, TLS, wrong clocks, torn writes and spread leaders. The scripts are not in the repository.

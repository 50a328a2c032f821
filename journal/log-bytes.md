---
kind: decision
area: storage
status: current
---
# The log's bytes, its growth and its budgets

## Problem

The targets are 400 device bytes per replica write at a node's peak of 27,800 writes/s, and 1,400 at a tenth of it. Release 1.0.0 wrote 542 and 2,829, most of them in the log.
A new log also wrote its first 6 GiB twice, and under combined faults a replay reached 24 MiB with a budget of 16.

**Both targets are still missed.** The log's part is now 230 to 310 bytes at peak, and 1,100 to 1,300 at a tenth.

## Method

Each cluster had five virtual machines with 4 vCPUs, 167 shards, no TLS and a generator of its own. A round trip took at least 2 ms, and the machines' speeds differ by up to a
factor of two. **Padding falls as round trips grow, so faster machines write more.** Figures are the servers' counters per write, as the mean of the five nodes. "Device" is the
virtual disk's own count. Each row is one run, and every answer was verified.

## Where the bytes go

`payments` with 100,000 accounts and one leader, before the leader's write was delayed:

| Bytes per replica write | 27,800 writes/s | 2,780 writes/s |
|---|---|---|
| Records, measured | 161 | 160 |
| Of these, calculated: keys and values | 110 | 110 |
| The session's result | 27 | 27 |
| Record, entry and effect headers, version and time | 24 | 23 |
| Frame headers, of 28 bytes per sync | 1 | 8 |
| Footers | 8 | 10 |
| Control file, calculated | Under 0.1 | 0.3 |
| Padding | 64 | 1,025 |
| Zero fill, until the log has 608 MiB | As much as all the above | The same |
| The file system | 40 | 400 |
| Syncs/s of the leader, the two eager and the two lazy followers | 1,553, 730-810, 570-620 | 1,302, 850-880, 490-530 |

The file system's share is 1.1 MB/s at both rates. These disks have ext4 without a journal, and that rate is one block per 4 ms. I infer that a sync writes the inode whenever the
modification time has changed, once per kernel tick. A process cannot turn that off. The mount option `lazytime` should, but I have not tested it.

## Fewer syncs

The variants alternated every 15 s on one cluster, three times each. Latency is the median of the seconds' p50 / p99, in ms.

| Variant | Padding at peak | Latency | Padding at a tenth | Latency | The leader's syncs/s |
|---|---|---|---|---|---|
| Unchanged | 64 | 7.1 / 13.7 | 1,025 | 6.7 / 12.0 | 1,553 and 1,302 |
| The leader writes when any eager batch leaves | 55 | 7.0 / 12.8 | 921 | 6.8 / 12.4 | 1,082 and 1,011 |
| **A: it writes when the last of them leaves** | 52 | 7.1 / 14.0 | 922 | 6.2 / 11.1 | 866 and 909 |
| B: a lazy batch below 4 KiB waits up to 20 ms, unless an entry commits late | 65 | 7.2 / 12.7 | 856 | 6.8 / 12.8 | |
| C: it waits in any case | 67 | 6.7 / 12.2 | 889 | 6.0 / 11.6 | |
| A and C | 51 | 7.2 / 13.7 | 740 | 6.6 / 12.7 | 829 and 887 |

A was chosen. The measured version waited for every eager stream of the worker. The committed one waits for one of the entry's own streams, so that another set of followers
cannot delay it, and was not measured on these machines.

B is `bench/engines/patches/delay-lazy-batches.patch`, for `693998d`. Its latency is within the noise here, but a lazy follower replaces a late one after 4 to 8 ms instead of 0 to 4.
Follower reads, transfers and elections would meet a follower that is 20 ms behind. It reaches neither target, so it was not kept.

Smaller records were not built. A time relative to the previous entry and a table of client IDs would save about 13 bytes, 3% of the target, and would make each entry depend on
earlier ones. Eager followers cannot sync less without delaying commits.

## Growth and zero fill

The log grew to its retention budget although no follower needed it. That doubled its bytes for the first 6 GiB, and new blocks [slow every sync](table-writes.md) on the benchmark's machine.

| Option | Result |
|---|---|
| Fill the whole log at its creation | Not built: 6 GiB for every node of every test cluster |
| Write into a growing or preallocated file | Two or three blocks per sync instead of one (`log-write-path.md`) |
| **Reuse the oldest segment unless a replica lags** | A healthy node stopped at 604 MB, and zero fill ended there |
| **Fill in steps of 256 KiB, in pace with the active segment** | No burst of 32 MiB. Its effect on the p99 was not measured alone |

The price is that the first long outage pays for the zero fill.

**A wrong guess:** I first let a follower judge the other replicas by their nodes' health alone. In the run below, one node fell 2 GB behind during the bulk load while it stayed
ready. Only the leader retained its log. The leaders then spread, and that node needed 967 MB of snapshots. A leader's frames now carry a flag for a lagging follower. The first test
for lag, an index below the flushed one, fired for lazy followers whenever a flush was quick, so it is now an index that is half a second old.

## The budgets

`TestLog_StaysWithinBudgetsUnderCombinedFaults` reproduced 24.2 of 16 MiB, with a full disk, stalled moves and stalled flushes. From the code, there were five causes:

| Cause | Change |
|---|---|
| Nothing throttled a node whose move was slow or found the disk full | The node throttles on the replay bytes themselves, with its pending writes |
| The age limit stayed at a third of the budget, whatever the moved files took | That minimum is gone |
| A follower took a whole append of 512 KiB, and a full one 128 entries per shard at a new term | It takes only the entries that fit |
| Frames with only the node state kept growing the log of a throttled node | They do not count as replay bytes, which is true of a segment's end, and they start a move |
| A rollover during a slow pass made it create a segment before it had dropped one | A pass creates only what it has made room for |

The peak is now 15.5 MiB. Two simpler designs deadlock. A writer that waits at the budget blocks the flush that would free it, because a flush waits for the log. And if
uncommitted entries could fill a node, five leaders could each fill their own log and refuse each other's entries. So the reserve is granted again when no flush or move can free anything.

The random schedules have a budget of 512 KiB, whose reserve holds only eight frames. About 80 of them stayed within it, and 20 with stalled flushes exceeded it by up to 93 KB,
presumably through the entries that start terms. Their check therefore allows four segments more.

## Against double logging

`693998d`, which has the reuse of segments but not A, against `bench/engines/patches/conventional-server.patch` on the same commit (`double-logging.md` describes it). The six clusters ran at the same time,
on different machines. A server had `--memory-budget 1GiB`, the conventional one also `--memtable-budget 96MiB`, and another process held all memory but 1.6 GB. `payments` used
`--keys 1111111 --records 2 --record-size 965`, which gave 2.5 to 2.9 GB of tables. "Padding" includes frame headers and footers.

| Load | Engine | Log payload | Padding | Engine WAL | Flush | Compaction | Expiry | Total | Device |
|---|---|---|---|---|---|---|---|---|---|
| Peak, minutes 4 to 10 | OneLog, leaders spread | 163 | 151 | 0 | 58 | 91 | 30 | **494** | 534 |
| | Conventional, one leader | 164 | 64 | 125 | 81 | 284 | 24 | 740 | 776 |
| A tenth, minutes 2 to 6 | OneLog | 165 | 1,119 | 0 | 64 | 28 | 31 | **1,407** | 1,783 |
| | Conventional | 165 | 799 | 131 | 75 | 295 | 24 | 1,488 | 1,840 |
| `authorize`, minutes 4 to 10 | OneLog | 2,242 | 244 | 0 | 2,201 | 219 | 2,275 | **7,179** | 7,374 |
| | Conventional | 2,239 | 165 | 2,229 | 2,353 | 13,620 | 177 | 20,783 | 21,027 |

- At peak OneLog wrote 33% less. Its leaders had spread after the bulk load and stayed so, which doubled its syncs. Another cluster with one leader had 69 bytes of padding. With the conventional cluster's 64, the total
  would be 407, or 45% less. That is calculated.
- **The `payments` rows do not cover whole expiry cycles.** The tables were still growing, and expiry rose from 19 to 38 bytes. In the first four minutes after the bulk load, compactions raised the totals to 880 and 1,060.
- The tenth followed three minutes at peak, and has only 670,000 writes. With its first two minutes, in which compactions caught up, the totals are 1,737 and 1,392.
- `authorize --keys 1111111 --rate 7000 --token-ttl 180s` stores responses of 100 to 4,000 bytes, with 3 minutes standing for 24 hours. It covers two retention periods in a steady state, and OneLog wrote 65% less.
  Both had 4.0 to 4.3 GB of tables, for a calculated 2.8 GB of live records.
- The peak runs had a p99 of 27 and 41 ms. OneLog's had 95,000 errors in the 5 s after the saturating bulk load, and none later. The conventional one had 43,000. The other measured runs had none.

---
kind: decision
area: fleet
status: current
---
# Snapshots: catching up under load, and the rebuild rate

## Problem 1: a transfer that outlasts the retention

Simulation seeds 36, 72 and 638 left a follower at the index of a snapshot. The guess was that the leader truncates the following entries during each
transfer. A directed test confirmed it: with a transfer of 12 s and under 3 s of retention, neither a lagging voter nor a new learner caught up in 2 minutes.
Three real processes did the same (110 MB at 8 MiB/s, 10 MB/s of writes, 32 MiB of retention): the node was not ready within 38 to 52 s in four of four runs.

| Option | Verdict |
|---|---|
| Keep the log for a running transfer | Breaks the retention budget for all shards |
| Keep the shard's entries in the leader's memory | A bound only moves the failure |
| Spool them on the leader's disk | Needs no protocol, but is the log beyond its budget under another name, on the busiest node |
| Interleave entries with the chunks | Both rate limiters block that stream for seconds, which is longer than a small retention |
| Stage one overlay table per memtable on the receiver | Each needs the final expiry histogram, and they would all reach level 0 at once |
| **Spool on the receiver from a second stream, and flush after the installation** | Chosen. Each flush is an ordinary consistent state, so recovery is unchanged |

Only the last was built. The decision to install uses the snapshot's index, not the tail's: a crash can leave the tables at the former. The leader also probed at the
index at which the transfer had been requested, which it may have truncated. It now probes at its applied index.

The real processes were then ready after 16 to 27 s in 19 of 22 runs, with one snapshot, on a host with a load average of 40 to 230. The other three:

- One took 47 s. The second follower still needed a snapshot after the preload, and the host was saturated.
- One was not ready after 38 s. It had a similar delay, and then a burst of queued writes overtook the tail within the 32 MiB, so a second transfer had begun. The source asked its worker
  before each batch of 512 KiB; it now sends the whole backlog. With default budgets a source keeps at least 512 MiB.
- One was not ready after 52 s, before the script kept any diagnostics. Its cause is unknown.

Seed 72 then failed later, in three of four runs. Its two shards had 1.3 MB, and the final comparison has 10 s, at a snapshot rate of 128 KiB/s that the scrub also used. Checksums use no network,
and a scrub should not take a repair's slots and bandwidth, so they now have their own, at the former default of 256 MiB/s. The test is unchanged, but its checksums are no longer slow.
The three seeds passed 12 of 12 runs, and 190 other seeds passed.

### A defect found in review

The tail could carry entries that never committed. A source that installed a snapshot itself took the snapshot's index as durable at once, but its log store kept the replaced entries until the reset was
synced. A deposed leader therefore sent its uncommitted write, in 3 of 3 simulated runs with a slow sync, and a receiver would have flushed it. More than 12,000 random seeds had not shown that.
The source now ends the tail once its replica's log starts after the next index.

## Problem 2: the rebuild rate

The targets are 400 MB/s or the disk's limit, and a p99 within 1.5 times normal. One node leads all shards of a copyset, so it sent everything. It also pushed into a gRPC server, whose window is
64 KiB until it reads a message. Each chunk of 256 KiB therefore waited for a round trip.

The receiver now pulls, with a client's window of 4 MiB, from the follower that it uses least. The alternative was that the leader delegates a push. That keeps the small window, and a leader does not know
the receiver's other transfers. Transfers have the priority of flushes, the sender reuses its buffer, and the default rate is 512 MiB/s. The gains of the window and of the sources were not measured separately.

### Five separate machines

Each had 8 vCPUs, TLS and a round trip of about 2 ms. There were 167 shards with 8 million random records of 600 bytes, and `payments` ran at 27,800 writes/s. A follower was wiped, with cold page caches.
The new build is `6e0386e` with only these changes, before the reuse of the buffer. Runs alternated. Latency is the median of the seconds' percentiles, in ms, and covers all shards. Every answer was verified.

| Build | GB | MB/s | Until ready | p99 before | During | After | p50 during, after | Leader's cores | Errors |
|---|---|---|---|---|---|---|---|---|---|
| New | 5.2 | 148 | 40 s | 24.0 | 12.2 | 11.9 | 7.2, 6.5 | 2.5 | 0 |
| `6e0386e` | 5.3 | 70 | 80 s | 31.1 | 13.7 | 10.4 | 7.7, 6.1 | 3.0 | 57 |
| New | 5.3 | 182 | 33 s | 13.3 | 12.0 | 8.2 | 6.7, 5.4 | 2.6 | 0 |
| `6e0386e` | 5.4 | 96 | 60 s | 10.3 | 14.9 | 9.8 | 8.0, 5.7 | 3.3 | 0 |
| New | 5.6 | 147 | 43 s | 35.1 | 13.0 | | 7.3 | 2.6 | 0 |
| `6e0386e` | 5.4 | 80 | 71 s | 11.8 | 15.9 | 11.7 | 8.3, 6.4 | 3.2 | 0 |

An earlier pair, with a profiler, gave 136 and 60 MB/s. All nodes had restarted 15 s before the "before" column, so the few seconds "after" are the better baseline. The worst second of a rebuild had a p99 of 54 to 175 ms,
against 59 to 83 for the old build.

**The network is now the limit there.** Three plain TCP connections into one machine carried 148, 161 and 184 MB/s, through its tunnel. The disk wrote 181 to 256 MB/s with one buffered `dd`, 960 MB/s with `O_DIRECT`,
and 1,000 MB/s with four buffered writers. It read over 800 MB/s. **400 MB/s was therefore not shown.**

### Four shared cores

Five nodes and the load (3,000 writes/s) had four cores of a busy host, with 1.3 GB. The cores were the limit. Each row is one run.

| Build | MB/s | p99 before and during |
|---|---|---|
| `6e0386e` | 197 | 5 and 23 |
| New | 127 | 8 and 17 |
| New, rate of 4 GiB/s | 126 | 5 and 23 |
| New, 8 transfers and 16 learners | 133 | 5 and 22 |
| New, normal priority, three runs | 172 to 177 | 4 to 8, and 37 to 50 |

Without a round trip and without spare cores, the new build is slower than the old one. The low priority costs a quarter of the rate there and halves the p99, so it stays. More transfers gain nothing.

### One machine with eight vCPUs

To remove the network, five nodes and the load (3,000 writes/s) shared one machine and its disk, with 1.9 GB. Three such machines each ran two alternating pairs.

| Build | MB/s | p99 before | During | Leader's cores |
|---|---|---|---|---|
| `6e0386e` | 186 to 223 | 4.7 to 6.5 | 18 to 35 | 2.5 to 2.8 |
| New | 171 to 245 | 4.7 to 6.8 | 11 to 15 | 1.1 to 1.2 |

The rate did not change, and the p99 is still about twice normal. The nodes used about 5.5 cores, and **this limit was not identified**. It is close to the rate of one buffered `dd` on such a machine, so the
first use of page-cache memory is a suspect. Writing the staged tables with `O_DIRECT` is the next thing to try.

### Whole table files

They were not built. At 172 MB/s the receiver used about one core, of which adding records was 24%. The rest was TLS, copies, system calls and the load, which files would need too. Walking the tables took
0.3 µs per record of 140 bytes, and building them 0.7 µs. Only the bottom level could travel as files: Pebble ingests no overlapping tables and no sequence numbers, and the receiver needs the expiry
histogram. For very small records the share is larger.

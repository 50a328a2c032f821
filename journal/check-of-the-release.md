---
kind: check
area: upgrade
status: current
---
# The release beside the previous one: speed, upgrades and old data

This is an independent check of `876f3973` by a model.

## Speed

`9b471f3` and `876f3973` alternated three times on one virtual machine with 32 AMD EPYC vCPUs, with the commands of the [performance page](../docs/reference/performance.md).
Each cell lists the runs in order. Every run of OneLog and Dragonboat that gave a report was verified. Latencies are in ms.

| Load | Commit | Thousands of writes/s | p50 | p99 | Thousands of errors | Server µs | Device bytes | CPU time stolen, % |
|---|---|---|---|---|---|---|---|---|
| `payments` | Old | 250, 250, 250 | 5.1, 4.2, 12.1 | 14.8, 7.8, 49.4 | 0 | 63, 54, 56 | 2,346, 2,426, 1,918 | 1, 0, 13 |
| | New | 250, 250, 250 | 5.3, 4.6, 5.0 | 10.7, 9.1, 9.7 | 0 | 55, 51, 53 | 1,450, 1,527, 1,477 | 0 |
| From 2,000 clients | Old | 201, 233, 220 | 5,243, 3,621, 4,096 | 10,027, 7,012, 7,569 | 325, 14, 0 | | | 0 |
| | New | No report | | | | | | 0 |
| `services` | Old | 221, 222, 228 | 553, 261, 272 | 2,048, 3,424, 3,441 | 68, 138, 141 | 95, 83, 80 | 4,878, 5,399, 5,375 | 0 |
| | New | 242, 155, 242 | 47, 85, 47 | 963, 383, 1,204 | 65, 647, 100 | 83, 112, 82 | 3,698, 3,863, 3,713 | 0, 10, 0 |
| One copyset | Old | 111, 111, 111 | 17.7, 14.3, 16.4 | 36.6, 34.6, 34.8 | 0 | 98, 98, 96 | 3,644, 3,624, 3,638 | 0 |
| | New | 111, 111, 111 | 5.5, 5.6, 8.1 | 13.6, 13.8, 20.9 | 0 | 110, 110, 113 | 3,770, 3,768, 3,698 | 0, 0, 3 |
| Saturation | Old | 628, 739, 706 | 27, 20, 24 | 5,636, 3,605, 3,195 | 0 | 32, 28, 29 | 1,683, 1,681, 1,697 | 0 |
| | New | 745, 241, 687 | 39, 73, 32 | 733, 4,489, 272 | 0 | 27, 52, 29 | 1,131, 1,115, 1,141 | 0, 20, 2 |
| Dragonboat | | 266, 263, 289 | 198, 215, 207 | 4,784, 4,456, 4,915 | 0 | 101, 98, 93 | 2,453, 2,316, 2,497 | 0, 4, 0 |
| The floor | | 250 | 3.0, 3.2, 3.0 | 5.8, 5.4, 5.3 | | | | 0 |
| From 2,000 clients | | 250 | 45, 44, 53 | 67, 72, 83 | | | | 0 |

- The floor and Dragonboat do not depend on the commit, and ran only beside the new one, to save time. `services` ran last, so that it could not slow the disk for the others.
  It wrote about 900 MB/s, so this host did not show the [limit of 360 MB/s](slow-shared-disk.md) of earlier ones.
- **Better:** the copyset's p99, the tail at saturation, the p50 of `services`, and the device bytes on 45 nodes. **No different:** the p99 of `payments`, the rate at saturation, and the CPU time of `services`. **Worse:** the copyset's CPU time, by 13%.
- A fifth of the CPU time stolen cost two thirds of the rate at saturation, and a tenth cost `services` over a third. No run of the old commit had such a loss under those loads.
- **The new commit gave no report from 2,000 clients.** Each run ended after 67 s, and its error output was discarded. `bench` fails after a minute if its clients need more descriptors than the limit.
  They need 36,000 since a client also connects to one follower, and this image allows 20,000. That cause is inferred from the code and the time. The trial with 20 clients could not show it.
- **Reads at saturation have regressed to a third.** `read-only` on five nodes made 699,000 reads/s in one run, against [1.7 to 1.8 million](earlier-figures.md) in an earlier version. Three alternating runs on
  another host then gave 1,534,000, 2,193,000 and 1,658,000 for the old commit, on 10 to 12 server cores, and 532,000, 571,000 and 551,000 for the new one, on 2.9. The CPU time per read has not risen, and the
  leaders no longer spread: after 24 s on a third host, one node still led all 167 shards, with its workers half idle. My guess is that the client's one connection is the limit, which the controller does not count as saturation.
  It was found after the code was frozen, and is not fixed.

## Upgrades and old data

A script followed the [upgrade page](../docs/operate/upgrade.md) with five real nodes. Four HTTP callers each owned their keys, so every value, version and decline had one right answer. They wrote transactions,
binary keys, TTLs, deletes and values of up to 300 kB. Each check read all their keys, and repeated every transaction under its idempotency key.

| Case | Result |
|---|---|
| A rolling upgrade from `9b471f3` with TLS, in which two nodes went back and forward again. `bench` of both releases added 6,000 writes/s | 461,000 writes without an error, of which the longest took 92 ms. 9,154 HTTP requests and the final check were right |
| The old binary afterwards | Its server and its `backup` fail with `unsupported format version`. It restores the backup from before the upgrade |
| New data of `9f1453e`, `cd3bed9`, `1e4daa5` and `9b471f3`, with 125 to 156 tables on a node. Two nodes were killed and three stopped | Each opened and reached format 5. The check passed before and after new writes and a kill of all nodes, and so did `verify` |
| A backup by each of the four, restored as it was, and with twice the shards and three replicas | All eight passed the check. From format 2 on, the export also equalled the old release's own |

## A fresh clone, and input files

The README, the tutorial and the Go examples except those for PostgreSQL and undo gave their documented results. The command and the Go and Python libraries installed from a local git URL, and those for Node and Java from the clone.
The first example of each library's page ran. Python and Java used Debian's packages, because PyPI and Maven Central were not available.

`import` read 96 variants of a CSV and a JSON Lines file, such as other encodings, delimiters and headers. It misread none. It rejected 20, such as those with CR line ends or an unknown column.

## Fault seeds

Seeds 9800001 to 9806423 ran on `876f3973`, of the 20,000 that were planned. One failed: in 9802234 a key stayed unreadable after [another shard's repair](damaged-replicas.md), without a loss or a wrong answer.
Its fix is the only change to the product since the checks above.

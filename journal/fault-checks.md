---
kind: check
area: testing
status: current
---
# Checking the promises on real processes, and checking the checks

## Problem

The simulation runs the production code, but not the shipped binary, the kernel's sockets or real signals. And a check that
has never failed proves nothing. Times below are from a shared 32-core machine at load 20 to 45.

## Partitions without root

| Option | Result |
|---|---|
| Packet filter or network namespaces | Needs root; not built |
| The fault-injecting server build | Exists, but is not the shipped binary, and cannot block one link |
| A proxy per ordered pair of nodes | Needs a different address of each peer on each node, and the topology has one |
| A proxy per node that reads the sender's ID from the peer handshake | Chosen. It costs one flag, `--advertise-peer-address` |

A blocked link holds its bytes and delivers them after healing, as TCP does, so old messages arrive late. Client ports have no
proxy. That keeps an isolated leader reachable, which is the case that finds stale reads, but snapshots and the controller's
calls are never partitioned here. The simulation covers those.

## A history is not enough

The routing client leaves a deposed leader at once, and the history ignores stale reads. So `chaos` also increments one counter
per shard and reads it from every replica directly, every 20 ms, at all three consistencies. A linearizable answer must be at
least the value that was acknowledged before the request, and a stale one at least the value at the node's restart. A restarted
node stays isolated for 300 ms, to widen that window. In one run, Porcupine detected neither read
mutation; the checks for catching up and for refusal without a majority did.

## Mutations

`go run ./test/mutation` replaces exact source text through `go test -overlay`. Build tags or hooks would have put the bugs into
the product's files. A test that fails without the mutation, does not compile or times out is an error, not a detection.

| Mutation | Scripted tests | 8 random simulation seeds | Chaos, one round |
|---|---|---|---|
| Acknowledge before the sync | Detected | Detected: damage without a cause | Missed: no power is lost |
| Flushed index ahead of its data | Detected | Did not end in 4 minutes; dropped | Detected: wrong sums |
| Flushed index behind its data | Detected | Detected twice, and once did not end in 3 minutes; dropped | Missed, then detected |
| Truncation past the flushed index | Detected | Detected: log starts after the tables | Missed: no flush is late enough |
| No session deduplication; no idempotency deduplication | Detected | Detected: not linearizable | Detected: 97 of 128 and 108 of 130 sums wrong |
| Read without confirmation | Detected | Missed | Detected: 157 of 1,983 requests without a majority |
| Vote from an empty disk | Detected | Not run | Not run: the mutation keeps its state in memory |
| Vote from an old disk | Detected | Missed | Missed |
| Vote requests before the sync | Detected | Missed | Not run |
| Read before catching up | Detected | Not run | Detected: 25 of 6,119 stale reads |

What the misses taught:

- Random faults missed three of the bugs that the scripted tests detect at once. They do not replace those tests.
- Automatic repair can hide a bug: a node that wrongly finds itself damaged is rebuilt, and every answer stays right. After the
  index-behind mutation passed, `chaos` got the check `intact_disk_kept`. Of the next two runs, one failed that check
  and the other `rejoin_within_30s`. Replaying an entry twice changes no value, because entries hold effects.
- The old-disk mutation passes `chaos`, presumably through a second defence: a heartbeat whose commit index is beyond the log.
- The first acknowledgement mutation changed only the worker's release of responses. Once the worker began to hold its output
  during a sync, two of the three tests that had detected it passed. It now changes the log's durable ticket itself. The test
  with power loss on all nodes still passes at times; the one with a single slow replica detected it in every run.
- With a wrong flushed index, some random seeds ran for minutes. The one that was examined was still doing disk operations; why is unknown.
- An empty disk has no identity, so no one-line change makes it vote. Its mutation recreates the node's initial store.

## Bugs that the review found

**A lost acknowledged write.** With asynchronous storage the Raft library sends vote requests at once, and holds only the
candidate's vote for itself. But the other voters alone are a majority. A candidate with a stalled disk could win term 3, send its
first entry to one follower, lose power, win term 3 again with a shorter log, and write another entry at the same index and term.
That follower then looked up to date, won term 4, and served a value that was never acknowledged in place of one that was.
Only the order of one test shows it; the random seeds did not. Vote requests now wait for the sync, which adds one sync to each
election and transfer. Holding the incoming votes instead would overlap the two syncs, but needs a second queue for the sake of
about a millisecond.

**One stalled shard refused all others.** A majority that is connected but throttled answers heartbeats, so the leader kept its
role and its proposed writes. Forty writes of 1 MiB filled the worker's admission limit for good, and a read of another shard was
refused. The leader now answers them as unknown after 2 s without a commit. A byte limit per shard would also cover those 2 s,
but would refuse healthy bursts of large values; it was not built.

**A sole voter never stepped down**, because it passes every quorum check, so its pending writes got no response at a stop.

Suspicions that reading ruled out: a held rejection that aliases a reused message (the library copies the index); a record
fetched before a flush (the generation changes); a snapshot that shortens an acknowledged log (it is refused if the term matches).

## Runs

| Command | Operations | Faults | Violations | Longest write gap |
|---|---|---|---|---|
| `chaos --duration 150s --seed 11 --nodes 7 --shards 16` | 163,568 | 60 | 0 | 2.4 s |
| `chaos --duration 150s --seed 12` | 156,590 | 59 | 0 | 2.3 s |

The gaps include faults of up to 2 s in which no majority exists.

---
kind: decision
area: testing
status: current
---
# Consensus as a package of its own, with a simulator

## Problem

`Replica` had 40 fields and 119 methods, and mixed Raft with request execution. Replication streams then moved the leader's
replication out of etcd's library and into our own code, which no test compared with the library. `internal/testkit/sim` runs whole nodes on
goroutines: a seed fixes its faults but not the order of events, so a failure may not repeat. It also never duplicates or
reorders a frame.

## The split

`consensus.Group` replicates opaque entries, and calls a `StateMachine`. `shard.Shard` embeds the group by value and implements that.

| Option | Result |
|---|---|
| The group returns events, as the library's `Ready` does | Not built. The shard must act between two entries (a checksum takes its view at one index), and each event needs a queue. |
| The group is generic over a task type | Not built. Consensus would still own the queues of requests. |
| Callbacks that carry only numbers | Chosen. A read waits for a round or a sequence number in the shard's own queue, so a request needs no closure. |

A `Process` gains two interface calls, and an applied entry one. That was not timed. One behavior changed: the entry that stores the
commit of a membership change is empty, so it needs no evaluator. It travels as an append, because an empty record means "no entry".

## The simulator

It is in `internal/consensus/simulator_*_test.go`. One goroutine runs an event heap, and one generator supplies all randomness, the
groups' too (`Host.GetRandom`). A seed chooses 4 to 7 nodes with 1 to 3 workers, 1 to 5 shards, the request rates and the faults.
Frames use the real encoding. The workers tick only while a replica reports that it is busy, so a missing wakeup stops progress.

In half of the seeds, some nodes offer no stream, or run a plain `raft.RawNode`, as leader or follower. The library draws its election
timeout from `crypto/rand`, so those members get an infinite one, and the simulator starts their campaigns.

The model checks each append and each commit when it happens, against the simulated disks. After 8 s of faults, every member must
converge without any request, because requests would hide a missing retry. Only then does it require a new write and a read.
Not simulated: rolled-back disks, an engine that is ahead of its log, and membership changes that a plain library proposes.

    go test -tags invariants ./internal/consensus -run Simulator -consensus.seed 1 -consensus.seeds 3000

3,000 seeds take about 35 s on 8 shared cores. The tag `invariants` adds assertions on a group after each `Process`, and on a stream
after each acknowledgement.

## What it and a review found

| Fault | Found by | Fix |
|---|---|---|
| A removed replica that became a placeholder keeps its ID, so its acknowledgement in flight counted. The write was then on one disk too few once the replica was erased. | Review, then 50 or more of 3,000 seeds | A placeholder's acknowledgements are ignored. |
| A stream at its limit of bytes or batches waits for an acknowledgement. If the peer dropped all those frames, it never resumed: writes stayed on per-shard appends, or each read waited for a tick. | Review | It forgets them 1 s after its last batch. That is safe, because an acknowledgement covers only its own batch. |
| A higher term in the response of a removed replica made the leader step down. The library discards such a response. | Review | The leader discards it too. |
| A placeholder campaigned after a late `MsgTimeoutNow`, because it is a voter for the library. This needs reordered frames. | Review | It ignores the message. |

Wrong guess: the default 120 seeds passed at once, with the placeholder's fault present. Random runs also missed a commit without an
entry of the leader's term in those 120 seeds, and they cannot see a stream that is slow but correct. So nearly every rule also has a
scripted test in `stream_test.go`, and each has a mutation in `test/mutation/replication.go`.

Seen and left: a refused record does not confirm a read, so if the read needs that follower, it waits for the leader's next ticks.

## Mutations in CI

Running every listed test of every mutation finished about 13 of 60 mutations in 4 minutes on 8 shared cores, mostly in chaos runs
that repeat what a scripted test has shown. The command now stops at the first detection, and runs only that test unchanged. The 47
older mutations then took 128 s on 8 cores, and the 14 new ones 27 s.

That run showed two mutations that nothing detected any more. With one leader per copyset, the test of two clones could clone that
leader, and so forwarded nothing; it now clones two followers. A replica that serves before it has caught up failed no test through a
client, because stale and follower reads each wait for a read index too; it now has a test in `consensus`.

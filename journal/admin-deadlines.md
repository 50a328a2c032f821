---
kind: decision
area: commands
status: current
---
# Deadlines of the admin client

## Problem

Of 18 test failures after one freeze of 3 to 12 s, 17 came from fixed timeouts in the product, and `node drain` failed in 2 of 43 runs of
one test with no fault injected. Users meet the same failures. The admin client had these give-up points:

| Step | Before |
|---|---|
| Connect; status in `init`, `restore` and `recover` | One attempt of 3 s |
| A node that is starting, in `init` and `node add` | 10 s |
| A shard's leader | 15 s and 5 passes |
| `Join`, `PrepareJoin`, `TrustDisk`, `AcceptWallClock`, `SetTopology`, the copy of a survivor | One attempt |
| An installation; a comparison of checksums | 30 attempts; 3 attempts |
| The distribution of a new topology; the start of `dev` | 6 s; 3 minutes, whatever the caller's deadline |
| A drain during an election, and a removal before the last replica had left | A permanent error |

Three operations were not safe to repeat. A repeated `remove` of a removed node failed in its drain. A repeated drain was checked again, and could be
refused although it had been accepted. After a lost response to the last `Join`, only a new `init` could follow, which answered "already initialized".

## Options for the bound

| Option | Result |
|---|---|
| One deadline for the whole command | Not built. A backup or a drain takes from a second to hours, so no default fits |
| One watchdog that cancels the command without progress | Not built. It must be suspended for a blocked pipe, a queue for a node's read slots and a checksum of 30 minutes, and one leaderless shard would end a `verify` of all others |
| A timeout per step, from its first failure, that progress restarts | Chosen: `cluster.Retry`, over the loop that the data client uses |

The timeout interrupts no attempt, so a command against hung nodes takes longer than `--timeout`. A library caller gets an exact bound from its context.
A transfer has progress only if it gets further than every earlier attempt. Otherwise a stream that always breaks at one record would be repeated forever.

`init` repeats as a whole, and keeps its topology between attempts. A retry of each `Join` alone is wrong: a node that restarts before `PrepareJoin` has a new
store ID, and skipping a majority of such nodes leaves shards without a quorum. A new topology per attempt is wrong too, because an abandoned `Join` may still be applied.

The metadata leader answers `ABORTED` for a refusal that depends on the state of the nodes, and `FAILED_PRECONDITION` for one that depends only on the plan.
The earlier client already repeated the former.

## Silence as evidence

`status`, `recover`, `node set-address` and the check for a clone conclude from a node's silence. A frozen caller saw every node as silent. Their timeouts now count ticks of
100 ms, so a pause counts as one tick. That is not enough by itself, because gRPC's handshake timeout of 3 s also expires in a pause. So a call that fails after a pause is repeated.

`recover` took one refused connection as the loss of a node. It now waits for the whole 3 s. The directed test of that wait failed with 3 of 100 replay seeds, and the
cause was an older fault: a node that was named as lost and answered `starting` was fenced, and its log was discarded. `recover` now waits for such a node, and then refuses.
The same test later failed with 3 other seeds of 100: gRPC's `WaitForReady` covers a refused connection, but not a call on a connection that the crash has just reset. That survey now repeats every failed call.

## Costs

- A wrong but well-formed address fails after `--timeout` instead of at once. The command prints the address after 2 s.
- `recover` without `--lost-nodes`, and a drain of a shard that has lost its quorum, also fail only after `--timeout`, and print the cause earlier.
- `recover` takes 3 s longer if the lost nodes refuse connections.

## Checks

Of the 11 simulations in `admin_deadline_test.go`, 10 fail before the change. The other checks that a survey still reports a silent node after 3 s.
All 11 pass with 100 replay seeds. The tests of `internal/cluster`, `internal/backup`, `bulk` and `internal/devcluster` passed in 3 of 3 runs with freezes of 6 s, and in 3 of 3
with disk stalls of 6 s. Each run had 8 subsets, with up to 40 stalls each.

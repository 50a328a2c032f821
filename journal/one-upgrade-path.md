---
kind: decision
area: upgrade
status: current
supersedes: [earlier-controller-erases-stores.md, format-1-admits-old-disk.md, http-format-after-restart.md, rollback-after-salvage.md]
---
# A rolling upgrade starts only from the previous release

## Problem

A node could run beside six earlier builds. Each fix of a lost write then needed an exception for the nodes without it, and two known wrong answers and
three outages existed only in such mixtures. The gates were in the router, the server, the planner, `consensus`, `kv` and the transport.

## Decision

A cluster upgrades one node at a time only from `9b471f3`. Older directories open after a stop of all nodes. The question was what a cluster writes while
its stored format version is still 1 to 3, which lasts as long as one node is down.

| Option | Result |
|---|---|
| Keep the gates on what is written, and delete only those on peers' behaviour | Safe, but half of the gates and their tests stay |
| Write version 4 at once, and check the peers at a start | Unsafe. An old binary that starts later would receive entries that it cannot decode, and could vote and lead |
| Refuse peers without flag 128 | Covers only 1.0.0, and only after its first frame |
| Exit whenever an older peer appears | One node that returns after a week with its old binary would stop the cluster |
| **Write version 4 at once, and send hello version 2** | Chosen. Every earlier release refuses that hello, so none connects, whenever it starts |

A node sends hello version 1 only at format version 4, and accepts it only from that version on. So the stored version must not pass through 4:
it stays until all nodes run this release, and then rises to 5. My first rule switched at the reserved version. It would have kept nodes with and without the
reservation apart after a crash during its publication.

Three layers name the step: a start asks its peers for 1 s and exits before it marks the directory, the controller and `status` treat an older node as
unreachable, and clients refuse a routing without the three flags.

## What is not enforced

`651ab25`, `504bdeb` and `a6236d2` have format version 4 and the same hello as `9b471f3`. A start refuses them by the missing `protects_lost_stores`, and
`status` names them, but one that starts later takes part in Raft until it is stopped. A build between `cfabed6`, which added that flag, and `9b471f3` passes for the release.

## What failed

The first check ran before the node served its topology. Every release from `cd3bed9` checks a caller with `GetTopology`, so it refused the query, and the
node took that for silence and started. Only the test with the real binaries showed it.

The consensus simulator's nodes with the plain library had relied on the exception for voters that answer no comparison. Their schedules roll back no disk, so the
simulator now accepts the disks in them.

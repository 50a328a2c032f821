---
kind: decision
area: identity
status: current
---
# Old disks and copied directories

## Problem

Release 1.0.0 detected an old disk only through a peer that had seen its later state. Stop nodes 4 and 5, copy node 3, increment
five times, kill 1 to 3, restore the copy and start 3 to 5: the counter read 1 instead of 6. When 1 and 2 returned, the replicas
stayed diverged and `verify` hung. The same evidence also worked in reverse. Copies of all directories, started at other addresses,
exchanged log positions with the originals, and four intact originals became `damaged`.

## Evidence of a current disk

**Absence of evidence against a disk is not enough**, so a replica now needs evidence for it. A comparison alone would make every
restart need three of the other four, and two stopped nodes plus one restart would stop a shard. The marker removes that cost for
all restarts but reboots.

**The marker has a bit per shard.** One flag per node would be set only once every shard had its evidence, so one waiting shard
would cost all others theirs. A bit is set once the log has durably reached the comparison's floor, because the floor is only in
memory. A sync costs one store into the mapping.

**The marker is named by the listen address and network namespace.** Options that were rejected on paper:

| Name | Fault |
|---|---|
| Store ID | A copy on the same host overwrites the original's marker |
| Data directory path | After a move to another path, the abandoned directory still matches its marker |

A mismatch is never evidence of damage, only a lack of evidence. The marker must name the log's previous boot: an earlier one could
have been followed by a process that kept no marker.

**Pending acknowledgements.** A leader that is not among those who answer may hold an acknowledgement from before the rollback, and
complete its majority with a voter that has already answered. The plan was to discard such acknowledgements at the leader. The Raft
library cannot lower a match index, and a leader that steps down whenever a follower with a pending acknowledgement is lost would do
so at most failures under load. Both would also rely on the leader noticing the loss in time. So if no leader and not every voter has
answered, the voters are asked again to enter a later term first. That needs no clock and nothing on the write path. A candidate
discards its votes when a connection changes.

**Memberships.** The first draft counted the voters of the replica's own membership, which may itself be old. Answers now carry the
applied membership and those of later entries. The later ones matter when six voters shrink to five: three answers that include the
removed voter can all lie outside a majority of the five.

**A floor can become unreachable** if the only log that reaches it has uncommitted entries and then fails. A replica that has not
reached its floor compares again when a connection changes.

**Mixed releases.** A frame flag says that a node answers comparisons. While a connected voter lacks it, the old rule applies. The
format version alone would not do, because a copy from before the upgrade has the old one.

Five nodes on one shared 32-core host with 167 shards, from the start of all processes to the first read, three runs each:

| Evidence | Seconds |
|---|---|
| Markers | 0.24, 0.20, 0.20 |
| Comparison, five nodes | 0.19, 0.21, 0.19 |
| Comparison with a later term, four nodes | 0.47, 0.38, 0.39 |

**The price.** After a reboot, a bare majority no longer serves. Six scenarios relied on that to show that a disk keeps what it has
synced. An override in them would have hidden a lost vote, because a comparison adopts the term as voted. They now keep the marker
across the power loss, so the disk alone decides, as before. One of the first 40 random seeds did not recover without an operator. The
simulation now overrides a wait, only when all nodes run and the shard has lost as many replicas as it tolerates.

**A marker on an earlier machine** matches an old copy of the directory, and the node cannot know that it has run elsewhere. A marker that
expires would delay every start without one by its lifetime. But the start elsewhere needed three of four voters, and a marker needs
handshakes with two, so one of them is a witness. Only the 300 ms before a witness stored the new boot were missing. It now stores the
boot before it answers, at the cost of one log record per answer.

## Divergence

A follower compares the terms of a leader's entries with its committed ones. The first version missed the common case on an idle
shard: a probe without entries matches, the follower acknowledges its commit index, and that is beyond the leader's log. The leader
now checks that too. `trust-disks` raises the term by 2^20, so that the two histories cannot share a term. The stop lasts while a
diverged replica is connected, which needs no stored state and no second command.

## Copies

| Check | Why it is not enough alone |
|---|---|
| The advertised address equals the registered one | A cloned machine has the original's configuration |
| The node reaches itself at its registered address | A port mapping may not allow that, and a clone's host name may resolve to the clone |
| The recipient dials back and compares the boot ID | A released node does not, and it does not stop forwarding, routing or the controller |

The first two decide whether a node dials, which protects originals of the previous release. The third protects the peer protocol, and
its success is what lets a node route. It costs one extra connection per peer and start. The probe precedes the answer to the caller,
so a copy learns nothing and stays intact too.

These checks left three ways to the original: a clone whose host name resolves to itself returned the topology, a clone of an only
node returned the original's address, and two clones that confirmed each other forwarded writes. Only the party that follows an address
knows where it leads, so clients and called nodes now compare a process ID with the one at that address. Checking a calling node at its
address in the local topology was rejected: a leader with a new address could never deliver the topology that has it.

The first test of the called node's check cloned three of five machines, and passed without the check, because the clones elected leaders
of their own. Two clones have none, and forward.

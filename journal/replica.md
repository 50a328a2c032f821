---
kind: decision
area: consensus
status: current
---
# Driving the Raft library for thousands of groups

## Problem

The library assumes a tick per group, a heartbeat per follower, and a `Storage` that may block. A node has 167 replicas, a
cluster 7,500, and the idle cluster may use half a core. Dragonboat at that shape idles at 2 to 4 cores.

## Decisions

**Appends are "stable" at once; responses wait.** The library's storage acknowledgement is stepped immediately, and entries
are served from the replica's cache. Safety comes from holding append responses and votes until the log's ticket is durable.
The alternative, stepping the acknowledgement after the sync, costs one more cold pass per append, and keeps a leader from
applying an entry that three followers already have. The price is one rule: a flush waits for the log.

*Wrong guess:* that vote **requests** may leave before the sync, as the library's own ordering allows. The other voters alone
are a majority, so a candidate could win, lose its unsynced term in a power loss, and win the same term with another log. A
review found it, and no random simulation seed did: see `fault-checks.md`.

**No follower ticks.** Node liveness tells a follower when to forget its leader, and a rank per shard orders the campaigns. A
leader ticks only when something is overdue, so a busy shard sends no heartbeats either. Three cases needed more:

- A leader that restarts quickly, or steps down, looks alive. Its own pre-vote makes its followers forget it.
- Followers notice silence up to 100 ms apart, and the late ones would ignore the first campaign. A pre-vote makes a follower
  forget a leader that has been silent for half the timeout.
- A lost message could leave an idle shard without a leader. A heartbeat every 5 s bounds that.

Idle, 45 nodes used 0.50 cores, and 0.46 with their ticks aligned to the wall clock, because heartbeats then arrive while the
process is awake (8 threads each; 0.39 with 2; one run each).

**A hung disk does not stop heartbeats.** The first plan was to stop them, which costs a stall timeout, a liveness timeout and an
election, and on a shared disk would depose every leader at once. Here the leader commits through its followers, announces itself
unfit after 500 ms, and transfers to a fit voter. If none is fit, nothing moves.

Handing over a *throttled* shard after the same 500 ms was a mistake: a bulk load throttles each node in turn, and caused about
500 transfers per node in 8 minutes. That wait is now 3 s.

**Read confirmation has its own messages.** The library's ReadIndex costs a heartbeat, a response and a `Ready` per follower.
The same protocol needs only "is your term still at most mine?", which a follower answers from one field. A lease would need no
message, but would trust clocks. Confirming per node pair rather than per shard would need followers to report every term change
in order; it was not built.

**A snapshot is the tables plus a copy of the memtable**, taken on the worker. The first plan was to flush first, which would
make a rebuild wait for a flush that may be the problem. The receiver installs outside the library and then builds a new replica
from storage, exactly as a restart does, so installation and recovery share one path. A replica exists only after its first
snapshot: there is no uninitialized state that could vote.

**Damage is per store, not per replica.** One flipped bit rebuilds the whole node. Repairing one shard would be cheaper, but the
log and Pebble's manifest are shared, so deciding what else is intact would be a second recovery path that runs rarely.

**Entries that are not cached** make `Storage.Entries` return none, which the library treats as nothing to send. The load ends
with a heartbeat, whose response triggers the append. The cache then keeps up to 4 MiB for half a second, or a follower of a hot
shard would trail its edge for ever.

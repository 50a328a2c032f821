---
kind: decision
area: identity
status: current
---
# Stores that leave a node and return

## Problem

On ten nodes, three nodes of one copyset started for 8 s with empty directories, as when a volume is not mounted yet, and then with their real ones.
The controller had adopted the empty stores. A store that the topology does not name counted as an old disk, so the three intact ones marked themselves
`damaged`. Their shards had no majority, and so had never removed them: 16 of 40 balances stayed unreadable.

The simulation reproduced it with three or five nodes of ten, and three of seven. Three or five of five, swapped at one moment, did not fail, because
the metadata group has no majority then and adopts nothing. Five swapped in turn did: `recover` saw only the last store.

The rule seemed to protect nothing in Raft, which was [wrong for old copies](#old-copies-of-removed-replicas). Store IDs and replica IDs are never reused, so a store that returns is a crashed replica that restarts.
It had two side effects that had to be kept: it fenced the replaced stores after a recovery, and it hid that peers remembered only one store per node.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Adopt an empty store only after a delay | A volume can be late by any time, and every repair would wait |
| Adopt it only after all removals | One leaderless shard blocks the rebuild of all others |
| Drop the rule, and adopt any store with the node's ID | `recover` does not know the replaced stores of a shard without a survivor, so it cannot fence them. They are a majority of the old membership |
| The same, and fence every unnamed store whose topology predates a recovery | Ruins a store that was down during an unrelated recovery and replaced later |
| **The descriptor lists its former stores** | The rule stays for every store that is not listed. `recover` adds the listed ones to the lost stores |

**A store that every shard has removed is pruned only at the next replacement, or when it returns** while every shard has a leader. Pruning at once would mark them `damaged` just when
all nodes of a shard were swapped in turn, and they are all that `recover` has. For the same reason a removed replica is now erased only while its shard has a leader.

**At eight entries a new store waits.** A node that restarts without a volume draws a new ID each time, so evicting the oldest entry would evict the real store.

**The survey takes a returned store back by itself,** because the metadata group may have lost its majority, which is when `recover` needs it.

## Evidence against old copies

Peers keep one position per listed store. Otherwise an empty start erased the evidence, and old copies of three directories that started next were
not detected. The caller of a handshake has to guess the store. After a wrong guess it hangs up and dials again, and the called node counts it as a
witness only from its first frame.

The evidence also worked in reverse. An old copy reached a freshly rebuilt peer before a witness rejected it. That peer stored the copy's boot, and
later declared the real directory old. Heartbeats now carry no position until the node has tried every peer. All flag bits were taken, so the offset
is 0, which otherwise belongs to a log without any shard record.

## Old copies of removed replicas

A review found a wrong answer in the first version. It copied five disks, wrote a new value, replaced all five stores in turn, and started four nodes from
the copies. They passed the comparison among themselves, answered with the old value and acknowledged a write. The fifth node had been rebuilt last, so it had
no position of their stores, and its topology listed them as former stores. The old rule had rejected all four.

| Option | Result |
|---|---|
| Prune a store once every shard has removed it | One leaderless shard keeps it listed for all others. `recover` also loses its only source after five swaps in turn |
| A returned store asks the nodes for their memberships | Nobody answers if all nodes of the shard have returned, although other nodes know the replacement |
| Revoke a replica in the topology before its removal | Built first. The planner's model failed after 846 schedules: a stale poll revoked a voter that had returned and that its shard needed by then |
| **Revoke it after its removal, and promote no learner until then** | Only a committed removal is published, so a stale poll does no harm |

Until the revocation, the shard has no voter that joined after the removal, and the voters that ran with the former store have its positions. The learner
receives its snapshot meanwhile, so a repair waits at most one round of the controller.

The topology holds each shard's valid replica IDs and its next replica ID, not a list per store. That needs no pruning, still applies when the store is taken
back, and covers replicas that had moved away before the replacement. A cluster that has never replaced a store has no such entries.

A peer of an earlier release keeps one position per node, so an empty start erases its evidence. Former stores are therefore listed only from format version 3.

The first tests on ten nodes passed for the wrong reason: nodes outside the shard had positions of four of the five stores. They now rebuild every node.

## Results

Ten real processes with 8 shards and 40 balances, on a shared host. Three and then five nodes of a copyset were swapped for 8 s, twice each.
In all four rounds, 40 reads through the command returned all balances within 1.6 s of the restart, and no snapshot was installed.

The planner's model and the random simulation now swap directories too.

## What still needs an operator

- A shard that keeps its majority moves to the temporary stores. If a majority of its voters are temporary and vanish together, their writes are lost, and
  the shard waits for them or for `recover`. No controller can tell that from three disks that fail. Empty starts 1 to 4 s apart ended like that in 11 of 15
  rounds on real processes, and with much data only for the small metadata group. `status` now names those voters, and `trust-disks` refuses their shards.
  Delaying the third removal was considered and not built. It would keep a shard short of a voter whenever disks are really replaced in turn, and
  the third store would still return without its marker, to only two voters that can answer its comparison.
- A temporary store that joins takes over the machine's marker, so the real one compares its logs as after a reboot. If its shard has lost two other
  voters by then, it waits for `trust-disks`.
- An old copy that reaches no witness and takes part is the node from then on. That includes the copy of a former store that its shard has not removed.

## A decision that depended on an election

With stalled disks, the test of an old disk waited for ever. The disk returned just after its node had stopped, so the controller had not yet confirmed every leader. It therefore took the store back, and its shards replaced
its replicas, which is safe but was not the rejection that the test requires. The controller now postpones that decision while every shard has a serving majority without the store. Postponing it whenever no shard names the
store failed two simulations, because a recovery then had no node to rebuild on.

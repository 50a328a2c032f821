---
kind: bug
area: recovery
status: current
---
# The controller erased the only copy of acknowledged writes

**Found by** an independent check by a model.

**How it showed.** `recover` finished on two of five nodes, which then went down. The three lost nodes started and acknowledged an increment. When the two returned, the controller erased the three, and the balance was 10 instead of 11.
The same happened to writes from before the recovery that no survivor had.

**Cause.** The controller erased a damaged store once every shard had a leader without it. That proves that the shard has the store's committed writes only if both belong to one Raft history, and a recovery forks it.

**Fix.** The controller compares each replica of a fenced store with the origin of its shard's membership, by the rule with which `recover` detects two histories. A store that may have another write stays, and `status` says so.
A repeated `recover` restores the writes if the shard has taken none. Otherwise the operator moves the directory aside.

The controller had a second way to erase them, which I found by reading. When a partition ends, it can poll a lost node before that node has asked for a topology. The node then looked like any other with
removed replicas, and got the fence and the erasures at the same time. A node whose topology precedes a recovery now gets only the topology. A planner test shows the erasures; on real processes the fence won the race.

**Safety.** Let S be the log that the recovery copied, and F a fenced log of the same history. S has every committed write of F in each of these cases, and any other keeps the store:

- F ends no later than S, by term and then index. S then has every entry that was committed in a term up to its last, unless a more recent log exists, which is compared too.
- F's last write has the term of an entry of S, and no higher index. Raft's log matching puts it into S, with all earlier entries. The origin names two entries of S: its last one, and its last write.

Comparing only the indexes would be wrong, because a later leader can commit an entry of an earlier term that S had overwritten. A state without a recorded write counts its applied entry as one.
A node refuses to erase a fenced store for a controller that has not compared it. A fenced store is erased only while every shard has a confirmed leader, so a repeated recovery's copy is on a majority.

| Option | Result |
|---|---|
| Keep every store whose log passes the fork | Rejected: lost nodes that were cut off or restarted have elected leaders, so most would wait for an operator without having a write |
| Move the store aside and rebuild the node | Rejected: `recover` could not read it, the copy may not fit, and the shard would take writes before the operator has chosen a history |
| Ignore a declined write, which changes no record | Rejected: its stored result was acknowledged. Without it, a delayed copy of the request could apply after the caller was told that it had not |
| A command that discards a kept store | Not needed: an empty directory already replaces a store, and deletes nothing |

Keeping unreadable stores had a side effect. An erasure deleted the log before it wrote its marker, so a crash between the two left a store that waited for an operator. The marker now comes first, unless
the disk is full (`TestRecover_RebuildsAFencedStoreAfterAnInterruptedErasure`).

**What remains.** Two histories with writes cannot be merged. A fenced node of release 651ab25 reports no last write, so any later entry keeps its store, and that release's controller still erases such a node.

**Cost.** A lost node with a write that no survivor had, even an unacknowledged one, is not rebuilt until an operator acts. One comparison per applied entry, and two numbers per shard state.

**Tests.** `TestRecover_KeepsFencedStoresWithTheOnlyCopyOfAWrite` in the simulation, `TestCheckFencedWrites_PassesOnlyIfTheShardHasEveryWrite` and `TestPlanner_SendsOnlyTheTopologyToANodeThatHasMissedARecovery`.

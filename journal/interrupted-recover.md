---
kind: bug
area: recovery
status: current
---
# An interrupted recovery lost later writes

**Found by** an independent check by a model. Three of five nodes hung. `recover` stored its fence on node 1 only, because node 2 crashed, and was interrupted. Node 1 went down, the other
four served, and node 2 got a new disk. When node 1 returned, all four became `damaged`. The repeated command kept only node 1's log, and a balance of 61 became 10.

**Cause.** The fence was stored node by node, up to 3 s after the last sign of life of the other survivors. A fenced store was treated like a corrupt one, so nothing could read it.
The fence's topology also excluded every store that had joined since.

**Fix.**

- A fenced store is opened again without a transport. It reports its replicas and serves a local `ReadShard`, and no replica activates. `recover` chooses among these logs and the survivors' by the
  same rule, which is safe because all are logs of one Raft history. It also polls the nodes that only the fenced stores know, and first stops an excluded store that still runs.
- A shard that was installed on only some of its new voters has a newer membership, but no newer data. `Membership.origin` names the copied log, so such a replica ranks as its source does.
- A second check by a model killed the command later. Shards that were installed on both survivors had elected leaders, so the repeated command skipped them, and 16 to 23 of 128 increments were lost, although those shards had
  refused every write. Such a shard is now recovered again. [The first rule for that was wrong](recovered-shard-histories.md).
- The fence has two phases. Every survivor checks it, and only then does any store it.
- The lead that `recover` fences before it knows that its copies fit in `TMPDIR` was true. It now compares the free space with the largest shard before the fence, and bounds the concurrent copies by it.
  My first estimate was the size of the tables, and a test with a value of zeros passed the check and then ran out of space. The size now comes from the tables' uncompressed keys and values.

| Option | Result |
|---|---|
| A durable prepared fence that stops the lost stores until it is committed or dropped | Not built. Some node commits first. If it then fails, a prepared node cannot tell that from no commit, so the lost stores must wait for it or for a repeated command. That is the same outage as with a late fence, and it needs a third state and its own exit |
| Revoke a fence when no shard is installed yet | Rejected: the proof needs every survivor, and after a partial installation it needs a fence per shard |
| Read fenced stores, and check before storing | Chosen |

**What remains.** If the command dies between two nodes' writes of the fence, and the lost nodes serve while all nodes with the fence are down, they stop when one returns. The shards are then unavailable
until `recover` is repeated. If no unfenced node runs, the command [adds empty ones](only-fenced-stores-remain.md). A store that an earlier release has fenced stays unreadable.

**Cost.** One more round of calls, which takes 1 s if the lost nodes hang. A fenced node replays its log once more.

**Tests.** `TestRecover_KeepsTheWritesOfFencedStoresAfterAnInterruption`, `TestRecover_FencesNothingUnlessEverySurvivorAgrees` and `TestRecover_FencesNothingIfAShardExceedsTheScratchDirectory` in the simulation.

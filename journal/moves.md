---
kind: decision
area: fleet
status: current
---
# Moves that raise the quorum, depend on one zone, or never end

An independent check by a model found six faults of the controller on real processes. None lost a write.

| How it showed | Cause | Fix |
|---|---|---|
| After two dead nodes, the loss of the first replacement stopped three intact replicas | Old voters stayed until all new ones voted, so six voters needed four | A voter that is down, on a dead or draining node, is removed when its replacement has caught up and before that is promoted |
| During `node add` with three zones, the loss of one zone stopped shards | The same, in any order of zones | A move exchanges one voter at a time. It adds to the zone with the fewest voters, and removes from the one with the most |
| A new node with an unreachable peer address kept a wiped node from being rebuilt, and `node add` never ended | Its promotion came before every other step, and the command counted only nodes that were down | The published placement is repaired first. The command counts the time without a membership change or a byte of a snapshot |
| After `set-replicas 2` with two nodes down, `node remove` never ended | The leader refused to remove the first surplus voter, which was running | Surplus voters that are down go first |
| `node remove` waited for a dead node | The metadata group kept dead nodes up to five members | During a drain it keeps them only up to the replica count |
| With four replicas and a leader of release 1.0.0, a wiped node was not rebuilt | That leader leaves no placeholder | The leadership moves to an upgraded voter |

Clients route by the published placement, so an old voter must stay until that has changed. Each exchange therefore publishes an intermediate placement.
Publishing the target while its nodes are learners was not built, because readiness, follower reads and the status all take a published node for a voter.

## What remains

Between a promotion and the removal, about one round of the controller, a shard has an extra voter. If both are in one zone and that zone then has half of the voters, its loss
stops the shard until it returns. That applies to three replicas in three zones, and to the move of a single replica within a zone that has two of five. Removing first has the same effect on
another zone, so only joint consensus would avoid it. The state lasted for a whole copy before.

No order of single changes can fix it. Each adds or removes one voter, so three voters become two or four. Two need both of their zones. Of four voters in three zones, two share a zone, and the quorum is three.
Exchanging two voters in one entry is unsafe, because the old voter with one peer and the new voter with the other are disjoint majorities.

A temporary voter does not help three replicas either, because every path from three voters passes two or four. It would help five in three zones: with the counts 2, 2, 1, then 2, 2, 2, then 1, 2, 2, then 2, 2, 2 and 2, 2, 1,
no zone ever has half. That takes a spare node in the smallest zone, two copies instead of one, and four changes of the voters instead of two. It was not built.

Joint consensus was worked through on paper and not built. Commits, reads, throttling, handshakes, comparisons, the evidence of a [missed removal](missed-removal.md), the write quorum, the planner and `recover` each count one
set of voters, and each would need two, as would the models that check them. Earlier releases cannot apply such an entry, so it also needs a format version and both procedures during an upgrade. A mistake in any of
those counts loses writes, whereas this issue stops the shards that move in that second, until the zone returns. There was no time to test such a change, so the issue stays open.

## Cost

A move takes one more round of the controller, and one more topology version, per replica instead of per shard. The moves of other shards overlap with that.

## Tests

`internal/cluster/planner/move_test.go` has a case for each row. The model's check of removals now counts a learner with data in place of the voter of a dead or draining node.

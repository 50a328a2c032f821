package planner

import nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"

// damage tracks when a damaged store may be erased.
//
// A reported membership can be stale: its leader may be deposed, or may not
// have applied a change that is in its log. So each shard must pass a barrier:
// a leader that a majority confirmed after the damage was seen must apply all
// that its log held then. A damaged store catches up on nothing, so it cannot
// become a voter of a later membership without being a member of that one.
type damage struct {
	storeID uint64
	// round is the one in which the damage became known.
	round    uint64
	barriers []barrier
	// passedCount is the number of barriers that have been passed.
	passedCount int
}

type barrier struct {
	term, index uint64
	isPassed    bool
}

func (p *Planner) trackDamage(node *nodeState) {
	storeID := node.status.GetNode().GetStoreId()
	if node.status.GetState() != nodev1.NodeStatus_STATE_DAMAGED || CheckAdoption(p.plan.Topology, node.descriptor, node.status) != nil {
		node.damage = nil
	} else if node.damage == nil || node.damage.storeID != storeID {
		node.damage = &damage{storeID: storeID, round: p.round, barriers: make([]barrier, len(p.shards))}
	}
}

// advanceBarriers uses reports that were all requested in oldestRound or later.
func (d *damage) advanceBarriers(shards []shardState, oldestRound uint64) {
	if oldestRound <= d.round {
		return
	}
	for id := range shards {
		report, barrier := &shards[id].report, &d.barriers[id]
		if barrier.isPassed || !report.HasConfirmedLeader() {
			continue
		}
		leader := report.Leader.Status
		if barrier.term != leader.Term {
			barrier.term, barrier.index = leader.Term, leader.LastIndex
		}
		if leader.AppliedIndex >= barrier.index {
			barrier.isPassed = true
			d.passedCount++
		}
	}
}

func (p *Planner) canEraseStore(node *nodeState) bool {
	if node.damage == nil || node.damage.storeID != node.descriptor.StoreId && node.status.ClusterId == 0 || node.damage.passedCount < len(p.shards) {
		return false
	}
	for id := range p.shards {
		if FindMember(p.shards[id].membership, node.descriptor.Id) != nil {
			return false
		}
	}
	return !p.isKept(node)
}

func (p *Planner) isKept(node *nodeState) bool {
	return CheckErasure(p.plan.Topology, node.descriptor, node.status) != nil
}

package planner

import (
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// publishDelayPerNode spaces out the publication of finished moves, because
// every node receives and syncs each new topology.
const publishDelayPerNode = 20 * time.Millisecond

// Retarget replaces the plan's pending moves with those that its nodes call for.
func Retarget(plan *adminv1.Plan) {
	plan.Targets = make(map[uint32]*nodev1.Placement)
	var targets []*nodev1.Placement
	switch {
	case plan.Topology.HasFixedMembers():
	case plan.IsRestoringCopysets:
		targets = placement.RestoreCopysets(plan.Topology, plan.OriginalCopysets)
	default:
		targets = placement.Rebalance(plan.Topology)
	}
	for id, target := range targets {
		if !target.EqualVT(plan.Topology.Shards[id]) {
			plan.Targets[uint32(id)] = target
		}
	}
}

// ProposePlan returns the plan that the latest statuses call for, or nil if the
// current one stands. The caller commits it with compare-and-set, then calls Update.
func (p *Planner) ProposePlan(now time.Time) *adminv1.Plan {
	descriptors, hasChanged, needsRetarget := p.proposeNodes(now)
	formatVersion, reservedVersion := p.proposeFormatVersions()
	hasChanged = hasChanged || formatVersion != p.plan.Topology.FormatVersion || reservedVersion != p.plan.Topology.ReservedFormatVersion
	hasChanged = hasChanged || slices.ContainsFunc(p.unsettled, p.needsRevocation)
	retainingNodes, hasNewRetainingNodes := p.proposeRetainingNodes(now)
	historyConflicts, hasNewConflict := p.proposeHistoryConflicts(now)
	hasChanged = hasChanged || hasNewRetainingNodes || hasNewConflict
	var finished []uint32
	exchanged := make(map[uint32]*nodev1.Placement)
	if !now.Before(p.nextPublishTime) {
		for id, target := range p.plan.Targets {
			if p.hasVoters(&p.shards[id], target.NodeIds) && p.hasServingMajority(target.NodeIds) && !p.awaitsVerification(id) && !p.retainsSurplusReplicas(id) {
				finished = append(finished, id)
			} else if next := p.proposeExchange(id); next != nil {
				exchanged[id] = next
			}
		}
	}
	rearranged, saturationRates := p.proposeArrangements(now)
	var balanced []*nodev1.Placement
	var swaps map[uint32]*nodev1.Placement
	if !hasChanged && len(finished)+len(exchanged)+len(rearranged) == 0 {
		if balanced, swaps = p.proposeBalance(now), p.proposeSwaps(now); balanced == nil && len(swaps) == 0 {
			return nil
		}
	}
	p.nextPublishTime = now.Add(publishDelayPerNode * time.Duration(len(descriptors)))
	plan := p.plan.CloneVT()
	plan.Topology.Version++
	plan.Topology.Nodes, plan.Topology.RetainingNodes, plan.Topology.HistoryConflicts = descriptors, retainingNodes, historyConflicts
	plan.Topology.FormatVersion, plan.Topology.ReservedFormatVersion = formatVersion, reservedVersion
	if hasFormerStores(descriptors) {
		plan.Topology.ValidReplicas = p.proposeValidReplicas()
	}
	if balanced != nil {
		plan.Topology.Shards = balanced
	}
	if len(swaps) > 0 {
		plan.Targets = swaps
	}
	for id, next := range exchanged {
		plan.Topology.Shards[id] = next
	}
	for _, id := range finished {
		plan.Targets[id].IsConcentrated = p.isDestinationConcentrated(id)
		plan.Topology.Shards[id] = plan.Targets[id]
		delete(plan.Targets, id)
	}
	if len(finished)+len(rearranged) > 0 {
		plan.Topology.Shards, plan.SaturationRates = placement.ArrangeLeaders(plan.Topology, rearranged), saturationRates
	}
	if needsRetarget {
		p.trackOutage(plan)
		Retarget(plan)
	}
	endOutage(plan)
	return plan
}

// hasServingMajority keeps clients from being routed to nodes that are down. The
// target of a lower replica count may consist of such nodes, which are voters already.
func (p *Planner) hasServingMajority(nodeIDs []uint32) bool {
	servingCount := 0
	for _, nodeID := range nodeIDs {
		if p.nodes[nodeID].isServing() {
			servingCount++
		}
	}
	return 2*servingCount > len(nodeIDs)
}

// isDestinationConcentrated returns the present arrangement of the copyset that a shard moves to, or of the shard if that copyset is new.
func (p *Planner) isDestinationConcentrated(shardID uint32) bool {
	key := placement.GetCopysetKey(p.plan.Targets[shardID].NodeIds)
	if index := slices.IndexFunc(p.copysets, func(state copysetState) bool { return state.Key == key }); index >= 0 {
		return p.copysets[index].IsConcentrated
	}
	return p.plan.Topology.Shards[shardID].IsConcentrated
}

func (p *Planner) proposeNodes(now time.Time) (descriptors []*nodev1.NodeDescriptor, hasChanged, needsRetarget bool) {
	descriptors = slices.Clone(p.plan.Topology.Nodes)
	// When half of the nodes are down, the rest cannot be assumed to have room.
	downCount := 0
	for _, node := range p.nodes {
		if !node.isServing() {
			downCount++
		}
	}
	for index, current := range descriptors {
		node, next := p.nodes[current.Id], current.CloneVT()
		p.adoptStore(node, next)
		node.recordEvidence(next)
		isOverdue := p.exceedsReplacementDelay(node, now)
		switch {
		case current.State == nodev1.NodeDescriptor_STATE_DEAD && node.isActive():
			next.State = nodev1.NodeDescriptor_STATE_ACTIVE
		case current.State == nodev1.NodeDescriptor_STATE_ACTIVE && isOverdue && 2*downCount < len(descriptors):
			next.State = nodev1.NodeDescriptor_STATE_DEAD
		}
		if !next.EqualVT(current) {
			descriptors[index], hasChanged = next, true
			needsRetarget = needsRetarget || next.State != current.State || next.Zone != current.Zone
		}
	}
	return descriptors, hasChanged, needsRetarget
}

package planner

import (
	"cmp"
	"fmt"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A move exchanges one voter at a time: it copies a replica, promotes it, publishes it in place of an old node, and
// removes that node's voter. So a shard has an extra voter, which can raise its quorum, only for about one round.

// countVotersInZone counts the shard's voters in the zone of a node.
func (p *Planner) countVotersInZone(shard *shardState, nodeID uint32) (count int) {
	for _, member := range shard.membership.GetMembers() {
		if node := p.nodes[member.NodeId]; !member.Learner && node != nil && node.descriptor.Zone == p.nodes[nodeID].descriptor.Zone {
			count++
		}
	}
	return count
}

// proposeExchange returns the published placement with one voter of the target in place of a node that leaves, or nil.
func (p *Planner) proposeExchange(id uint32) *nodev1.Placement {
	shard, published, desired := &p.shards[id], p.plan.Topology.Shards[id], p.getDesiredNodes(id)
	isVoter := func(nodeID uint32) bool { return p.hasVoters(shard, []uint32{nodeID}) }
	incoming := slices.IndexFunc(desired, func(nodeID uint32) bool { return !slices.Contains(published.NodeIds, nodeID) && isVoter(nodeID) })
	if incoming < 0 || len(desired) != len(published.NodeIds) {
		return nil
	}
	// A zone that loses a voter before it gains one never has more of them than in either placement.
	rankNode := func(nodeID uint32) []int {
		zone := p.nodes[nodeID].descriptor.Zone
		awaitsVoter := slices.ContainsFunc(desired, func(other uint32) bool { return p.nodes[other].descriptor.Zone == zone && !isVoter(other) })
		return []int{
			countIf(!isVoter(nodeID)), countIf(!p.nodes[nodeID].isServing()), p.countVotersInZone(shard, nodeID),
			countIf(awaitsVoter), countIf(nodeID != published.NodeIds[0]),
		}
	}
	leaving := slices.DeleteFunc(slices.Clone(published.NodeIds), func(nodeID uint32) bool { return slices.Contains(desired, nodeID) })
	outgoing := slices.MaxFunc(leaving, func(a, b uint32) int { return slices.Compare(rankNode(a), rankNode(b)) })
	next := published.CloneVT()
	if next.NodeIds[slices.Index(next.NodeIds, outgoing)] = desired[incoming]; !p.hasServingMajority(next.NodeIds) {
		return nil
	}
	return next
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// selectLearnerNode returns the active one of nodeIDs without a member whose zone has the fewest voters, or 0.
func (p *Planner) selectLearnerNode(shard *shardState, nodeIDs []uint32, learnerCounts map[uint32]int) uint32 {
	candidates := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint32) bool {
		return FindMember(shard.membership, nodeID) != nil || !p.nodes[nodeID].isActive()
	})
	if len(candidates) == 0 {
		return 0
	}
	isFull := func(nodeID uint32) bool { return learnerCounts[nodeID] >= MaxLearnersPerNode }
	selected := slices.MinFunc(candidates, func(a, b uint32) int {
		return cmp.Or(p.countVotersInZone(shard, a)-p.countVotersInZone(shard, b), countIf(isFull(a))-countIf(isFull(b)))
	})
	if isFull(selected) {
		return 0
	}
	return selected
}

// findReplacedVoter returns a voter on a dead or draining node that is down, if a promotion beside it would raise the quorum.
func (p *Planner) findReplacedVoter(id uint32) *nodev1.Member {
	voters := slices.DeleteFunc(slices.Clone(p.shards[id].membership.GetMembers()), (*nodev1.Member).GetLearner)
	desired := p.getDesiredNodes(id)
	if len(voters)%2 == 0 || len(voters) < len(desired) {
		return nil
	}
	for _, voter := range voters {
		node := p.nodes[voter.NodeId]
		if node != nil && !node.isServing() && node.descriptor.State != nodev1.NodeDescriptor_STATE_ACTIVE && !slices.Contains(desired, voter.NodeId) {
			return voter
		}
	}
	return nil
}

// findSurplusVoter returns the node of a voter that neither placement has, if the others make up a whole one, or else 0.
// Clients route to the published nodes, so those stay. A running voter stays while one of the placement is down.
func (p *Planner) findSurplusVoter(id uint32) uint32 {
	shard, published, desired := &p.shards[id], p.plan.Topology.Shards[id].NodeIds, p.getDesiredNodes(id)
	remaining := p.getRemainingNodes(id)
	if !p.hasVoters(shard, remaining) {
		return 0
	}
	isAvailable := !slices.ContainsFunc(remaining, func(nodeID uint32) bool { return !p.nodes[nodeID].isActive() })
	var runningIDs []uint32
	for _, member := range shard.membership.GetMembers() {
		switch {
		case member.Learner || member.IsPlaceholder() || slices.Contains(desired, member.NodeId) || slices.Contains(published, member.NodeId):
		case !p.nodes[member.NodeId].isServing():
			// The leader removes no running voter that its majority needs because of this one.
			return member.NodeId
		case isAvailable:
			runningIDs = append(runningIDs, member.NodeId)
		}
	}
	if len(runningIDs) == 0 {
		return 0
	}
	if len(runningIDs) > 1 {
		runningIDs = slices.DeleteFunc(runningIDs, func(nodeID uint32) bool { return nodeID == shard.leaderID })
	}
	// The leader may need one of them until another, which takes no writes, has left.
	return runningIDs[shard.failureCount%len(runningIDs)]
}

// checkSpaceAfterRemoval returns an error if the remaining placement has no majority with disk space, and the shard has one only with
// the voter of surplusID. A leader counts only connected voters, so during a restart it would remove that voter for good.
// A node that is down keeps its last known state here until it is dead or draining.
func (p *Planner) checkSpaceAfterRemoval(id, surplusID uint32) error {
	isFull := func(nodeID uint32) bool {
		if node := p.nodes[nodeID]; !node.isServing() {
			return node.lastReady.IsDiskFull()
		}
		return p.nodes[nodeID].status.IsDiskFull()
	}
	hasSpace := func(nodeID uint32) bool {
		node := p.nodes[nodeID]
		return p.hasVoters(&p.shards[id], []uint32{nodeID}) && !isFull(nodeID) && (node.isServing() || node.descriptor.State == nodev1.NodeDescriptor_STATE_ACTIVE)
	}
	remaining, fullCount, spaceCount := p.getRemainingNodes(id), 0, 0
	for _, member := range p.shards[id].membership.GetMembers() {
		fullCount += countIf(slices.Contains(remaining, member.NodeId) && isFull(member.NodeId))
		spaceCount += countIf(hasSpace(member.NodeId))
	}
	if 2*fullCount >= len(remaining) && spaceCount == fullCount+1 && hasSpace(surplusID) {
		return fmt.Errorf("%d of the nodes %v have full disks, so a majority with space needs node %d", fullCount, remaining, surplusID)
	}
	return nil
}

// getRemainingNodes returns the placement that must have its voters before a surplus one leaves.
func (p *Planner) getRemainingNodes(id uint32) []uint32 {
	if published, desired := p.plan.Topology.Shards[id].NodeIds, p.getDesiredNodes(id); len(published) != len(desired) {
		return desired
	}
	return p.plan.Topology.Shards[id].NodeIds
}

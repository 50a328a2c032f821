package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// missingRounds is how long a running store must lack a voter's replica before
// that voter counts as gone.
const missingRounds = 5

// placeholderFormatVersion identifies the first release whose leaders leave
// placeholders. Earlier releases can read them.
const placeholderFormatVersion = 2

type shardState struct {
	report ShardReport
	// membership is the newest from any report or reply.
	membership *nodev1.Membership
	// storedVersion is the newest membership whose commit a majority has stored.
	// Until then, restarted replicas may still need a removed voter.
	storedVersion uint64
	// leaderID is the presumed leader, or 0.
	leaderID uint32
	isBusy   bool
	// addedNodeID is the subject of an AddLearner in flight, or 0.
	addedNodeID uint32
	// failureCount counts consecutive failed actions.
	failureCount int
	// missingReplicaID is a voter that its store has lacked since missingRound.
	missingReplicaID, missingRound uint64
}

// updateShards merges the latest statuses and finds the unsettled shards.
func (p *Planner) updateShards() {
	statuses := make(map[uint32]*nodev1.NodeStatus, len(p.nodes))
	oldestRound := uint64(math.MaxUint64)
	for id, node := range p.nodes {
		if node.full.Status != nil {
			statuses[id], oldestRound = node.full.Status, min(oldestRound, node.full.Round)
		}
	}
	var repairs, moves []uint32
	for index, report := range MergeReports(p.plan.Topology, statuses) {
		id, shard := uint32(index), &p.shards[index]
		shard.report, shard.leaderID = report, report.Leader.NodeID
		if report.Membership.GetVersion() > shard.membership.GetVersion() {
			shard.membership = report.Membership
		}
		if leader := report.Leader.Status; !leader.GetIsChangingMembership() {
			shard.storedVersion = max(shard.storedVersion, leader.GetMembership().GetVersion())
		}
		p.trackMissingReplica(shard)
		published := p.plan.Topology.Shards[id].NodeIds
		switch {
		case !p.hasVoters(shard, published) || shard.missingReplicaID != 0:
			repairs = append(repairs, id)
		case p.plan.Targets[id] != nil || len(shard.membership.GetMembers()) != len(published) || slices.ContainsFunc(report.Replicas, shard.isRemoved):
			moves = append(moves, id)
		}
	}
	p.unsettled = slices.Concat(repairs, moves)
	for _, node := range p.nodes {
		if node.damage != nil {
			node.damage.advanceBarriers(p.shards, oldestRound)
		}
	}
}

// trackMissingReplica finds a voter that was never created, as happens on a
// node that missed the bootstrap. No leader sends a first snapshot to a voter.
func (p *Planner) trackMissingReplica(shard *shardState) {
	for _, member := range shard.membership.GetMembers() {
		if node := p.nodes[member.NodeId]; !member.Learner && node.isActive() && node.full.Status != nil && shard.report.FindReplica(member) == nil {
			if shard.missingReplicaID != member.ReplicaId {
				shard.missingReplicaID, shard.missingRound = member.ReplicaId, p.round
			}
			return
		}
	}
	shard.missingReplicaID = 0
}

// isRemoved reports whether the membership proves the removal of a replica.
func (s *shardState) isRemoved(replica Replica) bool {
	return replica.Status.ReplicaId < s.membership.GetNextReplicaId() &&
		FindMember(s.membership, replica.NodeID).GetReplicaId() != replica.Status.ReplicaId
}

// isGone reports whether a member is damaged, missing, or in a store that has left its node.
func (p *Planner) isGone(shard *shardState, member *nodev1.Member) bool {
	node := p.nodes[member.NodeId]
	return node == nil || member.StoreId != node.descriptor.StoreId ||
		node.damage != nil && node.damage.storeID == member.StoreId ||
		member.ReplicaId == shard.missingReplicaID && node.full.Round >= shard.missingRound+missingRounds
}

// hasVoters reports whether each of the nodes has a voter that is not gone.
func (p *Planner) hasVoters(shard *shardState, nodeIDs []uint32) bool {
	for _, nodeID := range nodeIDs {
		if member := FindMember(shard.membership, nodeID); member == nil || member.Learner || p.isGone(shard, member) {
			return false
		}
	}
	return true
}

// keepsQuorum reports whether the shard's quorum is still a majority of its
// placement once its leader has removed a member.
func (p *Planner) keepsQuorum(id uint32, removed *nodev1.Member) bool {
	shard := &p.shards[id]
	if removed.Learner || shard.membership.CanDropVoter(len(p.plan.Topology.Shards[id].NodeIds)) {
		return true
	}
	// The leader must leave a placeholder. That takes a release that has them.
	return !removed.IsPlaceholder() && format.GetSupportedVersion(p.nodes[shard.leaderID].status) >= placeholderFormatVersion
}

// getDesiredNodes returns a shard's target, or else its published placement.
func (p *Planner) getDesiredNodes(id uint32) []uint32 {
	return cmp.Or(p.plan.Targets[id], p.plan.Topology.Shards[id]).NodeIds
}

// planShard returns the next step of one shard: erase removed replicas, remove
// gone members, promote, add, and only then remove healthy voters.
//
// A placeholder is removed after the promotion that frees it and before the next
// one, so a repair neither lowers nor raises the quorum (journal/repair-quorum.md).
func (p *Planner) planShard(id uint32, learnerCounts map[uint32]int) (Action, bool) {
	shard := &p.shards[id]
	// Without a leader, a removed replica may be the best one that a recovery finds.
	leader := p.nodes[shard.leaderID]
	if !leader.isServing() {
		return Action{}, false
	}
	for _, replica := range shard.report.Replicas {
		if shard.isRemoved(replica) && p.nodes[replica.NodeID].isActive() {
			erasure := Action{Kind: EraseReplica, Recipient: p.nodes[replica.NodeID].descriptor, NodeID: replica.NodeID}
			return erasure, shard.storedVersion >= shard.membership.Version
		}
	}
	ask := func(kind Kind, nodeID uint32) (Action, bool) {
		// A leader takes the placement's size, which a drain or a new replica count changes, from its own topology. With
		// an outdated size, a removal would lower the quorum too far, or leave a placeholder that keeps it too high.
		isLeaderOutdated := leader.topologyVersion < p.plan.Topology.Version
		return Action{Kind: kind, Recipient: leader.descriptor, NodeID: nodeID}, kind != RemoveMember || !isLeaderOutdated
	}
	published, desired := p.plan.Topology.Shards[id].NodeIds, p.getDesiredNodes(id)
	members := shard.membership.GetMembers()
	for _, member := range members {
		if (p.isGone(shard, member) || member.Learner && !slices.Contains(desired, member.NodeId)) && p.keepsQuorum(id, member) {
			return ask(RemoveMember, member.NodeId)
		}
	}
	for _, member := range members {
		if member.Learner && p.nodes[member.NodeId].isActive() && !p.awaitsRevocation(id) {
			return ask(Promote, member.NodeId)
		}
	}
	for _, nodeID := range desired {
		node := p.nodes[nodeID]
		if FindMember(shard.membership, nodeID) == nil && node.isActive() && learnerCounts[nodeID] < MaxLearnersPerNode {
			return ask(AddLearner, nodeID)
		}
	}
	if !p.hasVoters(shard, desired) {
		return Action{}, false
	}
	// Clients route to the published nodes, so those stay until the target
	// replaces them. A running voter stays while a desired one is down.
	isAvailable := !slices.ContainsFunc(desired, func(nodeID uint32) bool { return !p.nodes[nodeID].isActive() })
	leaderIsSurplus := false
	for _, member := range members {
		if slices.Contains(desired, member.NodeId) || slices.Contains(published, member.NodeId) || !isAvailable && p.nodes[member.NodeId].isServing() {
			continue
		}
		if member.NodeId != shard.leaderID {
			return ask(RemoveMember, member.NodeId)
		}
		leaderIsSurplus = true
	}
	if leaderIsSurplus {
		return ask(TransferLeadership, desired[shard.failureCount%len(desired)])
	}
	return Action{}, false
}

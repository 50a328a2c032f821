package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// missingRounds is how long a running store must lack a voter's replica before
// that voter counts as gone.
const missingRounds = 5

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
	verification                   verification
	// awaitsReaders stops the shard's move. readerWaitTime is when that move first waited.
	awaitsReaders  bool
	readerWaitTime time.Time
	// moveTime is that of the last round with a target, or else of the first round.
	moveTime time.Time
	// leaderMovedAt is when proposeShares last changed the preferred leader. An early move counts as made when it was due.
	leaderMovedAt time.Time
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
		if report.Membership.IsLaterThan(shard.membership) {
			if report.Membership.HistoryNumber != shard.membership.GetHistoryNumber() {
				shard.storedVersion = 0
			}
			shard.membership = report.Membership
		}
		if leader := report.Leader.Status; !leader.GetIsChangingMembership() && leader.GetMembership().GetHistoryNumber() == shard.membership.GetHistoryNumber() {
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

// isGone reports whether a member is damaged, missing, outdated, or in a store that has left its node.
func (p *Planner) isGone(shard *shardState, member *nodev1.Member) bool {
	node := p.nodes[member.NodeId]
	return node == nil || member.StoreId != node.descriptor.StoreId || shard.isOutdated(member, node) || p.isAbandoned(shard, member) ||
		node.damage != nil && node.damage.storeID == member.StoreId ||
		member.ReplicaId == shard.missingReplicaID && node.full.Round >= shard.missingRound+missingRounds
}

// isOutdated reports whether a member is in a trusted store that refuses the shard's leader. That leader has seen the
// store before a rollback, and the refusal ends only once the two share no shard.
func (s *shardState) isOutdated(member *nodev1.Member, node *nodeState) bool {
	return slices.Contains(node.status.GetRefusedNodeIds(), s.report.Leader.NodeID) && s.report.FindReplica(member) != nil &&
		s.report.HasConfirmedLeader() && s.report.Leader.Status.Membership.GetHistoryNumber() == s.membership.HistoryNumber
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
	// The leader leaves a placeholder for a voter that the quorum needs.
	return removed.Learner || !removed.IsPlaceholder() || p.shards[id].membership.CanDropVoter(len(p.plan.Topology.Shards[id].NodeIds))
}

// findConnectedLeader returns a voter's node that is connected to a learner, if the leader is not, or else 0.
// A learner receives entries only from its leader, which keeps the leadership until the promotion.
func (p *Planner) findConnectedLeader(shard *shardState, learner *nodev1.Member) uint32 {
	var connectedIDs []uint32
	isLeaderDisconnected := false
	for _, replica := range shard.report.Replicas {
		switch isDisconnected := slices.Contains(replica.Status.DisconnectedLearnerNodeIds, learner.NodeId); {
		case replica.NodeID == shard.leaderID:
			isLeaderDisconnected = isDisconnected
		case !isDisconnected && replica.Status.Membership.GetVersion() == shard.membership.Version &&
			p.nodes[replica.NodeID].isActive() && p.hasVoters(shard, []uint32{replica.NodeID}):
			connectedIDs = append(connectedIDs, replica.NodeID)
		}
	}
	if !isLeaderDisconnected || len(connectedIDs) == 0 {
		return 0
	}
	return connectedIDs[shard.failureCount%len(connectedIDs)]
}

// getDesiredNodes returns a shard's target, or else its published placement.
func (p *Planner) getDesiredNodes(id uint32) []uint32 {
	return cmp.Or(p.plan.Targets[id], p.plan.Topology.Shards[id]).NodeIds
}

// planShard returns the next step of one shard: erase removed replicas, remove
// gone members and surplus voters, repair the published placement, and only then continue a move.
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
	desired, members := p.getDesiredNodes(id), shard.membership.GetMembers()
	// A move may never end, so a published node that it leaves is repaired too.
	repaired := slices.DeleteFunc(slices.Clone(p.plan.Topology.Shards[id].NodeIds), func(nodeID uint32) bool {
		return !slices.Contains(desired, nodeID) && p.nodes[nodeID].descriptor.State != nodev1.NodeDescriptor_STATE_ACTIVE
	})
	for _, member := range members {
		isNeeded := slices.Contains(desired, member.NodeId) || slices.Contains(repaired, member.NodeId)
		if (p.isGone(shard, member) || member.Learner && !isNeeded) && p.keepsQuorum(id, member) {
			return ask(RemoveMember, member.NodeId)
		}
	}
	if surplusID := p.findSurplusVoter(id); surplusID == shard.leaderID {
		remaining := p.getRemainingNodes(id)
		return ask(TransferLeadership, remaining[shard.failureCount%len(remaining)])
	} else if surplusID != 0 {
		if p.isMoveBlockedByFullDisk(id) {
			step, isReady := p.planMove(id, repaired, learnerCounts, ask)
			if isReady && (step.Kind == AddLearner || step.Kind == Promote) && !p.nodes[step.NodeID].status.IsDiskFull() {
				return step, true
			}
		}
		removal, isReady := ask(RemoveMember, surplusID)
		removal.Refusal = p.checkSpaceAfterRemoval(id, surplusID)
		return removal, isReady
	}
	return p.planMove(id, repaired, learnerCounts, ask)
}

// isMoveBlockedByFullDisk reports whether a move's step is tried in place of a surplus voter's removal. The leader refuses that
// removal while the majority would need a full disk, which only the move replaces. Each gets one attempt per member in turn.
func (p *Planner) isMoveBlockedByFullDisk(id uint32) bool {
	shard := &p.shards[id]
	return shard.failureCount/len(shard.membership.Members)%2 == 1 && slices.ContainsFunc(p.getRemainingNodes(id), func(nodeID uint32) bool {
		return p.nodes[nodeID].status.IsDiskFull() && !slices.Contains(p.getDesiredNodes(id), nodeID)
	})
}

// planMove returns the next step that gives a voter to one of repaired, or else to one of the desired nodes.
func (p *Planner) planMove(id uint32, repaired []uint32, learnerCounts map[uint32]int, ask func(Kind, uint32) (Action, bool)) (Action, bool) {
	shard := &p.shards[id]
	desired, members := p.getDesiredNodes(id), shard.membership.GetMembers()
	if p.proposeExchange(id) != nil {
		return Action{}, false
	}
	for _, nodeIDs := range [][]uint32{repaired, desired} {
		learners := slices.DeleteFunc(slices.Clone(members), func(member *nodev1.Member) bool {
			return !member.Learner || !slices.Contains(nodeIDs, member.NodeId) || !p.nodes[member.NodeId].isActive()
		})
		if len(learners) > 0 && !p.awaitsRevocation(id) {
			learner := learners[shard.failureCount%len(learners)]
			if successorID := p.findConnectedLeader(shard, learner); successorID != 0 {
				return ask(TransferLeadership, successorID)
			}
			if replaced := p.findReplacedVoter(id); replaced != nil {
				removal, isReady := ask(RemoveMember, replaced.NodeId)
				return removal, isReady && shard.report.FindReplica(learner).GetCaughtUp()
			}
			return ask(Promote, learner.NodeId)
		}
		if nodeID := p.selectLearnerNode(shard, nodeIDs, learnerCounts); nodeID != 0 && !shard.awaitsReaders {
			return ask(AddLearner, nodeID)
		}
	}
	return Action{}, false
}

package planner

import (
	"cmp"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A lower replica count erases replicas without copying one, while those that stay may have damage that nothing has read yet.
// So it waits for the checksum of a replica that stays, which reads every record.

// verification is the state of one shard's VerifyShard actions.
type verification struct {
	// nodeIDs compute the checksum of the action in flight. It is empty if there is none.
	nodeIDs []uint32
	// startRound is the round of the latest action, and passedRound that of the latest one that has succeeded.
	startRound, passedRound uint64
	// checkedNodeID returns the checksum of the latest action, and passedNodeID has returned that of passedRound.
	checkedNodeID, passedNodeID uint32
	// reductionRound is when the planner first saw the shard's smaller target, or 0.
	reductionRound uint64
	failureCount   int
}

func (v *verification) finishAction(succeeded bool) {
	if v.nodeIDs = nil; succeeded {
		v.passedRound, v.passedNodeID, v.failureCount = v.startRound, v.checkedNodeID, 0
	} else {
		v.failureCount++
	}
}

func (p *Planner) isReducing(id uint32) bool {
	return id != keyspace.MetadataShard && len(p.getDesiredNodes(id)) < len(p.plan.Topology.Shards[id].NodeIds)
}

// awaitsVerification reports whether the shard's target must not be published yet. No published voter is removed.
func (p *Planner) awaitsVerification(id uint32) bool {
	state := &p.shards[id].verification
	return p.isReducing(id) && (state.reductionRound == 0 || state.passedRound < state.reductionRound || !slices.Contains(p.getDesiredNodes(id), state.passedNodeID))
}

// trackReductions returns the shards whose targets await only a checksum.
func (p *Planner) trackReductions() (shardIDs []uint32) {
	for index := range p.shards {
		id, shard := uint32(index), &p.shards[index]
		if !p.isReducing(id) {
			shard.verification.reductionRound = 0
			continue
		}
		shard.verification.reductionRound = cmp.Or(shard.verification.reductionRound, p.round)
		if p.awaitsVerification(id) && p.hasVoters(shard, p.getDesiredNodes(id)) && slices.Contains(p.getDesiredNodes(id), p.selectCheckedNode(id)) {
			shardIDs = append(shardIDs, id)
		}
	}
	return shardIDs
}

// selectCheckedNode returns an active voter's node that a reduction keeps, or else the leader's.
func (p *Planner) selectCheckedNode(id uint32) uint32 {
	activeIDs := slices.DeleteFunc(slices.Clone(p.getDesiredNodes(id)), func(nodeID uint32) bool {
		return !p.nodes[nodeID].isActive() || !p.hasVoters(&p.shards[id], []uint32{nodeID})
	})
	if len(activeIDs) == 0 {
		return p.shards[id].leaderID
	}
	shard := &p.shards[id]
	slices.SortStableFunc(activeIDs, func(a, b uint32) int { return cmp.Compare(shard.rankCheckedNode(a), shard.rankCheckedNode(b)) })
	return activeIDs[shard.verification.failureCount%len(activeIDs)]
}

// rankCheckedNode is lowest for the voter that is most likely to apply the checksum's entry.
// One that does not receive it occupies all members' nodes until a timeout.
func (s *shardState) rankCheckedNode(nodeID uint32) int {
	switch replica := s.report.FindReplica(FindMember(s.membership, nodeID)); {
	case nodeID == s.leaderID:
		return 0
	case replica.GetLeaderNodeId() == s.leaderID && !replica.GetIsLagging():
		return 1
	}
	return 2
}

// startVerifications gives each node at most one checksum at a time. The least recently started shard
// comes first, and a retry takes no node that such a shard awaits, so failures starve no other shard.
func (p *Planner) startVerifications() (actions []Action) {
	shardIDs := p.trackReductions()
	if len(shardIDs) == 0 {
		return nil
	}
	slices.SortStableFunc(shardIDs, func(a, b uint32) int {
		return cmp.Compare(p.shards[a].verification.startRound, p.shards[b].verification.startRound)
	})
	isComputing, isAwaited := make(map[uint32]bool), make(map[uint32]bool)
	for id := range p.shards {
		for _, nodeID := range p.shards[id].verification.nodeIDs {
			isComputing[nodeID] = true
		}
	}
	for _, id := range shardIDs {
		shard := &p.shards[id]
		leader, state := p.nodes[shard.leaderID], &shard.verification
		if !leader.isActive() || len(state.nodeIDs) > 0 {
			continue
		}
		if slices.ContainsFunc(shard.membership.GetMembers(), func(member *nodev1.Member) bool {
			return isComputing[member.NodeId] || state.failureCount > 0 && isAwaited[member.NodeId]
		}) {
			for _, member := range shard.membership.GetMembers() {
				if !member.IsPlaceholder() {
					isAwaited[member.NodeId] = true
				}
			}
			continue
		}
		for _, member := range shard.membership.GetMembers() {
			if !member.IsPlaceholder() {
				state.nodeIDs, isComputing[member.NodeId] = append(state.nodeIDs, member.NodeId), true
			}
		}
		state.startRound, state.checkedNodeID = p.round, p.selectCheckedNode(id)
		actions = append(actions, Action{Kind: VerifyShard, Recipient: leader.descriptor, NodeID: state.checkedNodeID, ShardID: id, FailureCount: state.failureCount})
	}
	return actions
}

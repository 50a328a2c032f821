package planner

import (
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A fenced store can be intact while every voter of one of its shards has damage that nothing has read yet.
// So the store is erased only after the leader of each of its shards has computed a checksum, which reads every record.

// verification is the state of one shard's VerifyShard actions.
type verification struct {
	// nodeIDs compute the checksum of the action in flight. It is empty if there is none.
	nodeIDs []uint32
	// startRound is the round of the latest action, and passedRound that of the latest one that has succeeded.
	startRound, passedRound uint64
	failureCount            int
}

func (v *verification) finishAction(succeeded bool) {
	if v.nodeIDs = nil; succeeded {
		v.passedRound, v.failureCount = v.startRound, 0
	} else {
		v.failureCount++
	}
}

// listUnverifiedShards requires node.damage. Of the damaged stores, only a fenced one lists replicas.
func (p *Planner) listUnverifiedShards(node *nodeState) (shardIDs []uint32) {
	for _, replica := range node.status.Replicas {
		if id := replica.ShardId; id != keyspace.MetadataShard && int(id) < len(p.shards) && p.shards[id].verification.passedRound <= node.damage.round {
			shardIDs = append(shardIDs, id)
		}
	}
	return shardIDs
}

// startVerifications gives each node at most one checksum at a time.
func (p *Planner) startVerifications() (actions []Action) {
	var shardIDs []uint32
	for _, descriptor := range p.plan.Topology.Nodes {
		if node := p.nodes[descriptor.Id]; p.canEraseStore(node) {
			shardIDs = append(shardIDs, p.listUnverifiedShards(node)...)
		}
	}
	if len(shardIDs) == 0 {
		return nil
	}
	isComputing := make(map[uint32]bool)
	for id := range p.shards {
		for _, nodeID := range p.shards[id].verification.nodeIDs {
			isComputing[nodeID] = true
		}
	}
	for _, id := range shardIDs {
		shard := &p.shards[id]
		leader, state := p.nodes[shard.leaderID], &shard.verification
		if !leader.isActive() || len(state.nodeIDs) > 0 || slices.ContainsFunc(shard.membership.GetMembers(), func(member *nodev1.Member) bool { return isComputing[member.NodeId] }) {
			continue
		}
		for _, member := range shard.membership.GetMembers() {
			if !member.IsPlaceholder() {
				state.nodeIDs, isComputing[member.NodeId] = append(state.nodeIDs, member.NodeId), true
			}
		}
		state.startRound = p.round
		actions = append(actions, Action{Kind: VerifyShard, Recipient: leader.descriptor, NodeID: shard.leaderID, ShardID: id, FailureCount: state.failureCount})
	}
	return actions
}

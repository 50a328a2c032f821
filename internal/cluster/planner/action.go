package planner

import (
	"slices"

	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Kind is the type of an action. Its value is a metric label.
type Kind string

// The actions on a node and on a shard.
const (
	Join        Kind = "join"
	SetTopology Kind = "set_topology"
	EraseStore  Kind = "erase_store"

	AddLearner         Kind = "add_learner"
	Promote            Kind = "promote"
	RemoveMember       Kind = "remove_member"
	TransferLeadership Kind = "transfer_leadership"
	EraseReplica       Kind = "erase_replica"
	VerifyShard        Kind = "verify_shard"
)

// ListKinds returns every Kind.
func ListKinds() []Kind {
	return []Kind{Join, SetTopology, EraseStore, AddLearner, Promote, RemoveMember, TransferLeadership, EraseReplica, VerifyShard}
}

// IsNodeAction reports whether the action concerns a node, not one shard.
func (k Kind) IsNodeAction() bool { return k == Join || k == SetTopology || k == EraseStore }

// Action is one call of the Node service.
type Action struct {
	Kind      Kind
	Recipient *nodev1.NodeDescriptor
	// Topology is committed.
	Topology *nodev1.Topology
	// NodeID and StoreID name the subject.
	NodeID  uint32
	StoreID uint64
	// FirstBoot is nil or the Member.first_boot of an AddLearner.
	FirstBoot *nodev1.LogPosition
	// ShardID, the Membership that the action was planned for, and the number
	// of preceding failures are set for actions on a shard.
	ShardID      uint32
	Membership   *nodev1.Membership
	FailureCount int
	// Refusal fails the action without a call, so that the shard's other steps are tried as after a refusal by its leader.
	Refusal error
}

// findCurrentBoot returns the boot in a node's last status. It is nil before format.FirstBootVersion,
// because an earlier release would count a marker whose log lacks that boot.
func (p *Planner) findCurrentBoot(nodeID uint32) *nodev1.LogPosition {
	node := p.nodes[nodeID]
	position := node.status.GetLogPosition()
	if position == nil || node.status.Node.GetStoreId() != node.descriptor.StoreId || format.GetVersion(p.plan.Topology) < format.FirstBootVersion {
		return nil
	}
	return &nodev1.LogPosition{BootNumber: position.BootNumber, BootId: position.BootId}
}

// StartActions returns the actions that can start now. Each must be passed to
// FinishAction.
func (p *Planner) StartActions() []Action {
	var actions []Action
	start := func(action Action) {
		action.Topology = p.plan.Topology
		p.nodes[action.Recipient.Id].actionCount++
		actions = append(actions, action)
	}
	for _, descriptor := range p.plan.Topology.Nodes {
		node := p.nodes[descriptor.Id]
		if kind, found := p.planNode(node); found {
			node.isBusy = true
			start(Action{Kind: kind, Recipient: descriptor, NodeID: descriptor.Id, StoreID: node.status.Node.StoreId})
		}
	}
	for _, action := range p.startVerifications() {
		start(action)
	}
	learnerCounts := p.countLearners()
	for _, id := range p.unsettled {
		shard := &p.shards[id]
		if shard.isBusy || p.isInConflict(id) {
			continue
		}
		action, found := p.planShard(id, learnerCounts)
		if !found || p.nodes[action.Recipient.Id].actionCount >= maxActionsPerNode {
			continue
		}
		action.ShardID, action.Membership, action.FailureCount = id, shard.membership, shard.failureCount
		if action.Kind == AddLearner {
			action.StoreID, shard.addedNodeID = p.nodes[action.NodeID].descriptor.StoreId, action.NodeID
			action.FirstBoot = p.findCurrentBoot(action.NodeID)
			learnerCounts[action.NodeID]++
		}
		shard.isBusy = true
		start(action)
	}
	return actions
}

func (p *Planner) planNode(node *nodeState) (Kind, bool) {
	if node.status == nil || node.isBusy {
		return "", false
	}
	switch node.status.State {
	case nodev1.NodeStatus_STATE_EMPTY:
		return Join, node.status.Node.StoreId == node.descriptor.StoreId && CheckReplacement(node.descriptor, node.status) == nil
	case nodev1.NodeStatus_STATE_ACTIVE:
		return SetTopology, node.topologyVersion < p.plan.Topology.Version
	default:
		return EraseStore, p.canEraseStore(node)
	}
}

// countLearners counts the replicas that each node is receiving. The learner of
// a leaderless shard receives nothing, and must not block other shards.
func (p *Planner) countLearners() map[uint32]int {
	counts := make(map[uint32]int)
	for _, id := range p.unsettled {
		shard := &p.shards[id]
		if shard.addedNodeID != 0 && FindMember(shard.membership, shard.addedNodeID) == nil {
			counts[shard.addedNodeID]++
		}
		for _, member := range shard.membership.GetMembers() {
			if member.Learner && shard.leaderID != 0 {
				counts[member.NodeId]++
			}
		}
	}
	return counts
}

// FinishAction records the result of an action. membership is the reply to a
// membership change, if any.
func (p *Planner) FinishAction(action Action, membership *nodev1.Membership, succeeded bool) {
	if node := p.nodes[action.Recipient.Id]; node != nil {
		node.actionCount--
		if action.Kind == SetTopology && succeeded {
			node.isBusy, node.topologyVersion = false, max(node.topologyVersion, action.Topology.Version)
		} else if action.Kind.IsNodeAction() {
			node.awaitedPoll = p.round + 1
		}
	}
	if action.Kind.IsNodeAction() {
		return
	}
	p.nextFullRound = 0
	shard := &p.shards[action.ShardID]
	if action.Kind == VerifyShard {
		shard.verification.finishAction(succeeded)
		return
	}
	shard.isBusy, shard.addedNodeID = false, 0
	if !succeeded {
		shard.failureCount++
		return
	}
	shard.failureCount = 0
	switch {
	case action.Kind == TransferLeadership:
		shard.leaderID = action.NodeID
	case action.Kind == EraseReplica:
		shard.report.Replicas = slices.DeleteFunc(shard.report.Replicas, func(replica Replica) bool { return replica.NodeID == action.NodeID })
	case membership.GetVersion() == action.Membership.Version+1 && membership.IsLaterThan(shard.membership):
		// A later version could hold stores that are newer than the plan.
		shard.membership, shard.storedVersion = membership, membership.Version
	}
}

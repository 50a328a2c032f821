// Package planner decides what the controller does next. It is deterministic
// and does no I/O.
//
// The caller works in rounds: it polls the nodes, then reads the plan
// linearizably, and passes both to Update. That order means that the plan is at
// least as new as every membership, so a member whose store ID differs from the
// plan's has left its node. It may return, and serves until its shard has removed it.
//
// Every action stays safe if it is delayed or comes from a deposed controller.
// A membership change names the version that it was planned for, a voter whose
// store is intact and has stayed on its node is removed only from a membership whose
// other voters make up a whole placement, counting a learner that has caught up if the voter is down, no removal takes the quorum below a majority
// of the placement, and a replica is erased only with proof of its removal.
package planner

import (
	"time"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// BootstrapVersion is the version of the topology that init creates, and the
	// only one with which a node may bootstrap replicas.
	BootstrapVersion = 1
	// MaxLearnersPerNode bounds the replicas that one node receives at a time. It
	// exceeds the node's concurrent transfers, so those never wait for a membership change.
	MaxLearnersPerNode = 8
	// maxActionsPerNode bounds the calls in flight to one node.
	maxActionsPerNode = 16
	// fullPollRounds is the period of polls with replicas in a settled cluster.
	fullPollRounds = 10
)

// Poll is a GetStatus call and its result.
type Poll struct {
	// Node is the descriptor at the time of the request.
	Node         *nodev1.NodeDescriptor
	Round        uint64
	OmitReplicas bool
	// Status is nil if the call failed.
	Status *nodev1.NodeStatus
}

type nodeState struct {
	descriptor *nodev1.NodeDescriptor
	// status is the latest result, nil if that failed or was not from this node.
	status *nodev1.NodeStatus
	// isCurrent is true if the descriptor's store ID has not changed since
	// status was requested.
	isCurrent bool
	// lastReady is the latest result in which the node was ready, so that its disk was no old copy.
	lastReady *nodev1.NodeStatus
	// full is the latest result with replicas, while the node serves.
	full            Poll
	topologyVersion uint64
	// isPolled is true once this planner has observed a poll of the node.
	isPolled bool
	// downSince is zero while the node serves. It includes the downtime that earlier controllers have stored.
	downSince time.Time
	// slowSince is zero unless the latest status has a slow_reason.
	slowSince  time.Time
	damage     *damage
	load       nodeLoad
	share      shareState
	shardRates shardRates
	isPolling  bool
	// isBusy is true from a node-level action until it completes, or after
	// Join and EraseStore until the next status.
	isBusy      bool
	awaitedPoll uint64
	actionCount int
}

func (n *nodeState) isServing() bool {
	return n != nil && IsServing(n.descriptor, n.status)
}

// isActive excludes a node that is about to exit.
func (n *nodeState) isActive() bool {
	return n.isServing() && n.status.State == nodev1.NodeStatus_STATE_ACTIVE
}

// isFit reports whether the node may take more load.
func (n *nodeState) isFit() bool {
	return n.isActive() && n.descriptor.State == nodev1.NodeDescriptor_STATE_ACTIVE && n.status.SlowReason == ""
}

// Planner holds one controller's view of the cluster. It is not safe for
// concurrent use.
type Planner struct {
	replacementDelay time.Duration
	plan             *adminv1.Plan
	nodes            map[uint32]*nodeState
	shards           []shardState
	copysets         []copysetState
	swaps            swapState
	sharesChangedAt  time.Time
	// unsettled lists the shards that may need an action, most urgent first.
	unsettled        []uint32
	round            uint64
	nextFullRound    uint64
	nextPublishTime  time.Time
	hasFormerStores  bool
	awaitsShardRates bool
}

// New returns a planner that knows no node's status yet.
func New(plan *adminv1.Plan, replacementDelay time.Duration) *Planner {
	p := &Planner{
		replacementDelay: replacementDelay,
		nodes:            make(map[uint32]*nodeState),
		shards:           make([]shardState, len(plan.Topology.Shards)),
	}
	p.setPlan(plan, time.Time{})
	return p
}

// StartRound returns a poll for each node that has none in flight. Each must be
// passed to Update or Discard once it has finished.
func (p *Planner) StartRound() []Poll {
	p.round, p.awaitsShardRates = p.round+1, false
	isFull := p.round >= p.nextFullRound || !p.IsIdle()
	if isFull {
		p.nextFullRound = p.round + fullPollRounds
	}
	var polls []Poll
	for _, descriptor := range p.plan.Topology.Nodes {
		if node := p.nodes[descriptor.Id]; !node.isPolling {
			node.isPolling = true
			polls = append(polls, Poll{Node: descriptor, Round: p.round, OmitReplicas: !isFull && node.full.Status != nil})
		}
	}
	return polls
}

// Discard drops finished polls, after a failure to read the plan.
func (p *Planner) Discard(polls []Poll) {
	for _, poll := range polls {
		if node := p.nodes[poll.Node.Id]; node != nil {
			node.isPolling = false
		}
	}
}

// Update takes finished polls and a plan that was read after they finished. The
// plan must not be modified afterwards.
func (p *Planner) Update(plan *adminv1.Plan, polls []Poll, now time.Time) {
	hasChanged := plan != p.plan
	p.setPlan(plan, now)
	p.Discard(polls)
	for _, poll := range polls {
		if node := p.nodes[poll.Node.Id]; node != nil && poll.Node.ClientAddress == node.descriptor.ClientAddress {
			hasChanged = p.observePoll(node, poll, now) || hasChanged
		}
	}
	if hasChanged {
		p.updateShards()
	}
	p.trackReaderWaits(now)
	p.trackFittingCopysets(now)
	p.trackShares()
	p.trackShardRates(now)
}

func (p *Planner) setPlan(plan *adminv1.Plan, now time.Time) {
	if plan == p.plan {
		return
	}
	nodes := make(map[uint32]*nodeState, len(plan.Topology.Nodes))
	for _, descriptor := range plan.Topology.Nodes {
		node := p.nodes[descriptor.Id]
		switch {
		case node == nil:
			node = &nodeState{}
		case node.descriptor.ClientAddress != descriptor.ClientAddress:
			node.status, node.full = nil, Poll{}
		case node.descriptor.StoreId != descriptor.StoreId:
			node.isCurrent, node.full = false, Poll{}
		}
		node.descriptor, nodes[descriptor.Id] = descriptor, node
	}
	p.plan, p.nodes, p.hasFormerStores = plan, nodes, hasFormerStores(plan.Topology.Nodes)
	p.updateCopysets(now)
}

// observePoll records a poll, and reports whether the shards need a new evaluation.
func (p *Planner) observePoll(node *nodeState, poll Poll, now time.Time) bool {
	previous, wasServing := node.status, node.isServing()
	node.status, node.isCurrent = poll.Status, poll.Node.StoreId == node.descriptor.StoreId
	if poll.Status != nil && CheckIdentity(p.plan.Topology, poll.Node.Id, poll.Status) != nil {
		node.status = nil
	}
	node.topologyVersion = node.status.GetTopologyVersion()
	if node.awaitedPoll != 0 && poll.Round >= node.awaitedPoll {
		node.isBusy, node.awaitedPoll = false, 0
	}
	if node.isServing() {
		if node.status.Ready {
			node.lastReady = node.status
		}
		if node.downSince = (time.Time{}); !poll.OmitReplicas {
			node.full = poll
		}
	} else if node.full = (Poll{}); node.downSince.IsZero() {
		if node.downSince = now; !node.isPolled {
			node.downSince = now.Add(-p.getStoredDowntime(poll.Node.Id))
		}
	}
	if node.status.GetSlowReason() == "" {
		node.slowSince = time.Time{}
	} else if node.slowSince.IsZero() {
		node.slowSince = now
	}
	node.isPolled = true
	p.trackDamage(node)
	p.observeLoad(node)
	hasChanged := (previous == nil) != (node.status == nil) || previous.GetState() != node.status.GetState() ||
		previous.GetNode().GetStoreId() != node.status.GetNode().GetStoreId() || wasServing != node.isServing()
	if hasChanged || node.damage != nil && !p.isKept(node) {
		p.nextFullRound = 0
	}
	return hasChanged || node.isServing() && !poll.OmitReplicas
}

// RequestFullPoll makes the next round poll the replicas.
func (p *Planner) RequestFullPoll() { p.nextFullRound = 0 }

// IsIdle reports whether the last round found no change and no work.
func (p *Planner) IsIdle() bool { return p.nextFullRound > 0 && len(p.unsettled) == 0 }

// GetUnsettledCount returns the number of shards that differ from the plan.
func (p *Planner) GetUnsettledCount() int { return len(p.unsettled) }

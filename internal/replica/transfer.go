package replica

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/transport"
)

const (
	// drainTicks bounds the wait for proposed entries before a transfer.
	drainTicks = 4
	// transferCooldownTicks follows a transfer that failed.
	transferCooldownTicks = 20
	// preferredStableTicks is how long the preferred node must be able to lead
	// before it gets the leadership back.
	preferredStableTicks = 20
	// throttledTicks is how long a leader that cannot flush keeps the leadership.
	// A bulk load throttles every node in turn for shorter times, and moving
	// leaders then only adds load.
	throttledTicks = 60
	// recoveryTicks is the further wait for a preferred node that was throttled.
	recoveryTicks = 100
)

// transfer is a leadership transfer. New requests wait from its start, and the
// library is told only when nothing is in flight, so no outcome becomes unknown.
type transfer struct {
	// nodeID is the target, or 0.
	nodeID  uint32
	started bool

	ticks, cooldownTicks, throttledTicks int
}

// TransferLeadership starts to hand the leadership to the voter on a node.
func (r *Replica) TransferLeadership(nodeID uint32) error {
	if !r.isReadyLeader() {
		return ErrNotLeader
	}
	if nodeID == r.nodeID || r.leader.transfer.nodeID != 0 {
		return nil
	}
	if target := r.findMemberOnNode(nodeID); target == nil || !r.canLead(target, r.leader.tickLastIndex) {
		return fmt.Errorf("%w: node %d has no live voter of shard %d that has caught up", ErrRefused, nodeID, r.shard)
	}
	r.leader.transfer = transfer{nodeID: nodeID}
	return nil
}

// canLead reports whether a follower is fit, and keeps up with the log.
func (r *Replica) canLead(follower *member, recentIndex uint64) bool {
	return follower.link != nil && !follower.isLearner && !follower.throttled && follower.isLive() &&
		follower.link.GetFlags()&transport.FlagUnfit == 0 && !follower.link.IsSuspect() &&
		follower.matchIndex > 0 && follower.matchIndex+maxLagEntries >= recentIndex
}

// advanceTransfer tells the library once every proposal is applied and the target has the log.
func (r *Replica) advanceTransfer() {
	l := r.leader
	if l.transfer.nodeID == 0 || l.transfer.started || l.sealedCount != l.appliedCount || l.finishChange != nil {
		return
	}
	if target := r.findMemberOnNode(l.transfer.nodeID); target != nil && target.matchIndex == r.log.lastIndex {
		l.transfer.started, l.transfer.ticks, r.needsReady = true, 0, true
		r.reportAcknowledgement(target)
		r.library.TransferLeader(target.id)
	}
}

// tickTransfer abandons a transfer that failed, and starts one if another replica should lead.
func (r *Replica) tickTransfer() (busy bool) {
	t := &r.leader.transfer
	if t.nodeID != 0 {
		t.ticks++
		if (t.started && r.library.BasicStatus().LeadTransferee == 0) || (!t.started && t.ticks > drainTicks) {
			*t = transfer{cooldownTicks: transferCooldownTicks}
			r.restartWaiting()
		}
		return true
	}
	if t.throttledTicks++; !r.host.IsThrottled(r) {
		t.throttledTicks = 0
	}
	if t.cooldownTicks > 0 || !r.isReadyLeader() {
		t.cooldownTicks = max(t.cooldownTicks-1, 0)
		return true
	}
	if r.host.IsUnfit() || t.throttledTicks >= throttledTicks {
		t.nodeID = r.chooseSuccessor()
		return true
	}
	preferred := r.findMemberOnNode(r.preferredNodeID)
	if preferred == nil || preferred.link == nil || !preferred.isLive() {
		return t.throttledTicks > 0
	}
	if preferred.stableTicks++; preferred.throttled {
		preferred.stableTicks = -recoveryTicks
	} else if !r.canLead(preferred, r.hardState.Commit) || preferred.link.GetFlags()&transport.FlagReady == 0 {
		preferred.stableTicks = min(preferred.stableTicks, 0)
	}
	// The shard ID spreads a node's transfers over a second.
	if preferred.stableTicks >= preferredStableTicks+int(r.shard%preferredStableTicks) {
		t.nodeID = preferred.nodeID
	}
	return true
}

// chooseSuccessor returns the node of the fit voter with the best priority, or 0.
func (r *Replica) chooseSuccessor() uint32 {
	var best *member
	for index := range r.members {
		candidate := &r.members[index]
		if r.canLead(candidate, r.hardState.Commit) &&
			(best == nil || r.getPriority(candidate.id, candidate.nodeID) < r.getPriority(best.id, best.nodeID)) {
			best = candidate
		}
	}
	if best == nil {
		return 0
	}
	return best.nodeID
}

// CanHandOver reports whether this replica leads and another one could.
func (r *Replica) CanHandOver() bool {
	return r.leader != nil && (r.leader.transfer.nodeID != 0 || r.chooseSuccessor() != 0)
}

package consensus

import (
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
)

// throttledTicks is how long a leader that cannot flush keeps the leadership while a majority could commit without it.
// It then waits up to twice as long to get it back. See journal/slow-shared-disk.md.
const throttledTicks = 3 * stableTicks

const (
	// loadedSpacingTicks is the time over which a node under load yields its shards. The
	// new leader's caches fill meanwhile, and its FlagDeclinesLeadership pauses the rest.
	loadedSpacingTicks = 5 * stableTicks
	// cutLinkTicks exceeds the time in which all voters notice that a node has stopped or started.
	cutLinkTicks = 2 * stableTicks
	// maxDrainTicks bounds the wait of a transfer for the leader's own commits, which also holds the reads that need an entry.
	maxDrainTicks = 2 * stableTicks
)

// transfer is a leadership transfer. New requests wait from its start, and the
// target is told only when nothing is in flight, so no outcome becomes unknown.
type transfer struct {
	// nodeID is the target, or 0.
	nodeID  uint32
	started bool

	ticks, drainTicks, cooldownTicks, throttledTicks, cutLinkTicks int
	// deferredTicks counts down to the next transfer to a preferred member.
	deferredTicks int
}

// DeferTransfers makes a leader start no transfer to a preferred member for duration, which replaces an earlier one.
func (g *Group) DeferTransfers(duration time.Duration) {
	if g.leader != nil {
		g.leader.transfer.deferredTicks = int(duration / TickInterval)
	}
}

// GetNextLeaderNodeID is GetLeaderNodeID, but returns the target of a transfer that this replica has begun.
func (g *Group) GetNextLeaderNodeID() uint32 {
	if g.IsTransferring() {
		return g.leader.transfer.nodeID
	}
	return g.GetLeaderNodeID()
}

// TransferLeadership starts to hand the leadership to the voter on a node.
func (g *Group) TransferLeadership(nodeID uint32) error {
	if !g.IsReadyLeader() {
		return ErrNotLeader
	}
	if nodeID == g.nodeID || g.leader.transfer.nodeID != 0 {
		return nil
	}
	if target := g.findMemberOnNode(nodeID); target == nil || !g.canLead(target, g.leader.tickLastIndex) {
		return fmt.Errorf("%w: node %d has no live voter of shard %d that has caught up", ErrRefused, nodeID, g.shard)
	}
	g.leader.transfer = transfer{nodeID: nodeID}
	return nil
}

// RecordFlushProgress tells a throttled leader that only the load throttles it, which would move with the leadership.
func (g *Group) RecordFlushProgress() {
	if g.leader != nil {
		g.leader.transfer.throttledTicks = 0
	}
}

// IsTransferring reports whether a leader must not propose, because it hands its leadership over.
func (g *Group) IsTransferring() bool { return g.leader != nil && g.leader.transfer.nodeID != 0 }

// canLead reports whether a follower is fit and intact, and keeps up with the log.
func (g *Group) canLead(follower *member, recentIndex uint64) bool {
	return follower.isFitVoter() && !follower.throttled && !follower.isDamaged && follower.Match > 0 && follower.Match+maxLagEntries >= recentIndex
}

// advanceTransfer tells the target to campaign once it has the log, and every proposal is applied or the leader is stalled.
func (g *Group) advanceTransfer() {
	l := g.leader
	if l.transfer.nodeID == 0 || l.transfer.started || !l.stall.isProven() && (g.appliedIndex != g.log.lastIndex || l.finishChange != nil) {
		return
	}
	if target := g.findMemberOnNode(l.transfer.nodeID); target != nil && target.Match == g.log.lastIndex {
		l.transfer.started, l.transfer.ticks = true, 0
		g.sendMessage(target.link, wire.Message{Kind: kindTimeoutNow, To: target.id, Term: g.term})
	}
}

// tickTransfer abandons a transfer that failed, and starts one if another replica should lead.
func (g *Group) tickTransfer() (busy bool) {
	t := &g.leader.transfer
	if t.nodeID != 0 {
		// An overloaded leader needs long for the entries in flight. New writes would wait for those anyway, so that is no failure.
		if !t.started && g.appliedIndex != g.log.lastIndex && t.drainTicks < maxDrainTicks {
			t.drainTicks++
		} else {
			t.ticks++
		}
		if target := g.findMemberOnNode(t.nodeID); target == nil || !target.isLive() || t.ticks >= stableTicks || (!t.started && t.ticks > retryTicks) {
			if t.drainTicks == maxDrainTicks && !t.started {
				g.discardQueuedEntries()
			}
			*t = transfer{cooldownTicks: stableTicks}
		}
		return true
	}
	t.deferredTicks = max(t.deferredTicks-1, 0)
	isThrottled := g.host.IsThrottled(g)
	if t.throttledTicks++; !isThrottled || !g.hasUnthrottledFollowerMajority() {
		t.throttledTicks = 0
	}
	if t.cooldownTicks > 0 || !g.IsReadyLeader() {
		t.cooldownTicks = max(t.cooldownTicks-1, 0)
		return true
	}
	if g.host.IsUnfit() || g.IsExcluded() || g.isDamaged || t.throttledTicks >= throttledTicks {
		t.nodeID = g.chooseSuccessor()
		return true
	}
	// The preferred leader may not reach a learner that this one is rebuilding.
	return g.tickCutLink() || g.hasLiveLearner() || g.tickPreferredMembers(isThrottled) || isThrottled
}

// discardQueuedEntries ends the leadership of an unfit node whose entries do not drain, if its followers can elect another
// leader. Any message would wait behind those entries, so it closes the connections. See journal/slow-link-keeps-leader.md.
func (g *Group) discardQueuedEntries() {
	canSucceed := func(voter *member) bool { return g.canLead(voter, g.hardState.Commit) && g.reachesMajority(voter) }
	if !g.host.IsUnfit() || !hasMajority(g.members, canSucceed) {
		return
	}
	for index := range g.members {
		if link := g.members[index].link; link != nil {
			link.Disconnect()
		}
	}
}

func (g *Group) hasDisconnectedVoter() bool {
	return g.hasMember(func(other *member) bool { return !other.isLearner && !other.isLive() })
}

func (m *member) declinesLeadership() bool {
	return m.link.GetFlags()&transport.FlagDeclinesLeadership != 0
}

// tickCutLink starts a transfer to a voter that reaches this leader's members and a further voter, and reports whether there
// is one. A follower gets entries only from its leader.
func (g *Group) tickCutLink() (hasSuccessor bool) {
	t, successorID := &g.leader.transfer, uint32(0)
	if g.hasDisconnectedVoter() {
		successorID = g.chooseSuccessorAmong(func(other *member) bool { return g.wouldGainVoter(other) && !g.wouldLoseMember(other) })
	}
	if t.cutLinkTicks++; successorID == 0 {
		t.cutLinkTicks = 0
	} else if t.cutLinkTicks == cutLinkTicks/2 {
		// A later reachability may have been lost.
		g.broadcastHeartbeat()
	} else if t.cutLinkTicks >= cutLinkTicks {
		t.nodeID = successorID
	}
	return successorID != 0
}

func (g *Group) hasLiveLearner() bool {
	return g.hasMember(func(other *member) bool { return other.isLearner && other.isLive() })
}

// tickPreferredMembers starts a transfer to the best member that should lead instead of this one,
// once that is stable, and reports whether any such member is live. Those are all members with a better priority, so the
// shards of a node that cannot lead gather on one successor in a concentrated copyset, and are divided in a spread one.
func (g *Group) tickPreferredMembers(isThrottled bool) (isAnyLive bool) {
	ownPriority := g.getPriority(g.id, g.nodeID)
	bestPriority, spacingTicks := ownPriority, loadedSpacingTicks
	if g.host.IsLightlyLoaded() {
		spacingTicks = stableTicks
	}
	for index := range g.members {
		other := &g.members[index]
		priority := g.getPriority(other.id, other.nodeID)
		if priority >= ownPriority || other.link == nil || !other.isLive() {
			continue
		}
		isAnyLive = true
		if other.throttled {
			// The delay is proportional, because a busy node is throttled briefly at many flushes. A tick in which
			// this node is throttled too does not count, or a load that throttles all replicas would prevent the return.
			if !isThrottled {
				other.fitTicks = max(other.fitTicks-2, -2*throttledTicks)
			}
			continue
		}
		if other.declinesLeadership() && g.ReachesAllVoters() || g.wouldLoseMember(other) {
			continue
		}
		if other.fitTicks++; !g.canLead(other, g.hardState.Commit) || other.link.GetFlags()&transport.FlagReady == 0 {
			other.fitTicks = min(other.fitTicks, 0)
		}
		// The shard ID spreads a node's transfers.
		if other.fitTicks >= stableTicks+int(g.shard)%spacingTicks && priority < bestPriority && g.leader.transfer.deferredTicks == 0 {
			g.leader.transfer.nodeID, bestPriority = other.nodeID, priority
		}
	}
	return isAnyLive
}

// chooseSuccessor returns the node of the fit voter with the best priority, or 0. It prefers one that reaches this leader's members.
func (g *Group) chooseSuccessor() uint32 {
	if nodeID := g.chooseSuccessorAmong(func(other *member) bool { return !g.wouldLoseMember(other) }); nodeID != 0 {
		return nodeID
	}
	return g.chooseSuccessorAmong(func(*member) bool { return true })
}

func (g *Group) chooseSuccessorAmong(isEligible func(*member) bool) uint32 {
	var best *member
	for index := range g.members {
		candidate := &g.members[index]
		if g.canLead(candidate, g.hardState.Commit) && isEligible(candidate) &&
			(best == nil || g.getPriority(candidate.id, candidate.nodeID) < g.getPriority(best.id, best.nodeID)) {
			best = candidate
		}
	}
	if best == nil {
		return 0
	}
	return best.nodeID
}

// CanHandOver reports whether this replica leads and another one could.
func (g *Group) CanHandOver() bool {
	return g.leader != nil && (g.leader.transfer.nodeID != 0 || g.chooseSuccessor() != 0)
}

// IsVoter reports whether the replica is a voter of its own membership.
func (g *Group) IsVoter() bool { return g.isVoter() }

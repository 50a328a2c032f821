package consensus

import "time"

const (
	// maxLagTicks is the time for which a follower may lack an entry before background work waits for it.
	maxLagTicks = retryTicks
	// maxBlockingTicks is the time for which background work waits for a follower that makes no progress.
	maxBlockingTicks = int(20 * time.Second / TickInterval)
)

// pacing makes background work, such as an import, run at the rate of the slowest live follower. A majority alone
// would commit it faster, and the others would fall out of the log's retention. See journal/bulk-pacing.md.
// It also waits while any member's compactions are behind, so that it leaves other writes no debt that would throttle them.
//
// Invariants:
//   - It only delays proposals, so safety does not depend on it.
//   - A follower that makes progress lacks about the background work of 2*maxLagTicks at most.
//   - While background work arrives, the leader asks for each follower's compaction progress every retryTicks.
//   - A member that stays throttled or behind without compacting, or stores nothing, delays background work once, for maxBlockingTicks.
type pacing struct {
	// targetIndex was the leader's last index lagTicks ago.
	targetIndex uint64
	lagTicks    int
	// blockingTicks counts the consecutive ticks in which the member was behind and made no progress.
	blockingTicks int
	// compactionProgress is the member's last Host.GetCompactionProgress.
	compactionProgress uint64
}

// recordCompactionProgress keeps background work waiting for a member whose compactions take minutes.
func (p *pacing) recordCompactionProgress(progress uint64) {
	if progress != 0 && progress != p.compactionProgress {
		p.blockingTicks = 0
	}
	p.compactionProgress = progress
}

func (m *member) awaitsTables() bool { return m.throttled || m.pacing.compactionProgress != 0 }

func (m *member) isBehind() bool {
	// The long cycles of a saturated leader delay its ticks, so the size of the queue counts too.
	return m.awaitsTables() || m.Match < m.pacing.targetIndex && (m.pacing.lagTicks >= maxLagTicks || m.link.IsCongested())
}

// tickPacing precedes the reset of m.advanced.
func (m *member) tickPacing(lastIndex uint64) {
	p := &m.pacing
	if p.lagTicks++; m.Match >= p.targetIndex {
		p.targetIndex, p.lagTicks = lastIndex, 0
	}
	if p.blockingTicks++; !m.isBehind() || m.advanced && !m.awaitsTables() {
		p.blockingTicks = 0
	}
}

// tickCompactionPoll updates the compaction progress of a leader's members, if background work has arrived or its own compactions are behind.
func (g *Group) tickCompactionPoll() {
	l, ownProgress := g.leader, g.host.GetCompactionProgress()
	l.pollTicks = max(l.pollTicks-1, 0)
	if !l.hasBackgroundWork && ownProgress == 0 {
		return
	}
	l.hasBackgroundWork = false
	if own := g.findMember(g.id); own != nil {
		own.pacing.recordCompactionProgress(ownProgress)
		own.tickPacing(0)
	}
	if l.pollTicks == 0 {
		l.pollTicks = retryTicks
		g.broadcastHeartbeat()
	}
}

// sharesCompactionDebt reports whether the compactions of both a throttled leader and its follower are behind. The same load throttles either soon.
// A stalled flush is the leader's own fault.
func (g *Group) sharesCompactionDebt(follower *member) bool {
	return follower.pacing.compactionProgress != 0 && g.host.GetCompactionProgress() != 0 && g.host.IsThrottled(g) && !g.host.HasStalledFlush()
}

// MustDelayBackgroundWork reports whether a leader is throttled, or has a member that must catch up first.
// It precedes each attempt of such work.
func (g *Group) MustDelayBackgroundWork() bool {
	if g.leader == nil {
		return false
	}
	g.leader.hasBackgroundWork = true
	return g.IsThrottled() || g.hasMember(func(m *member) bool {
		// Match is 0 until a follower answers the first probe of a term, which takes a slow one long.
		needsSnapshot := m.receivesSnapshot || m.Next <= g.log.truncatedIndex
		return m.isBehind() && m.pacing.blockingTicks < maxBlockingTicks && m.isLive() && !needsSnapshot && g.hasSpace(m)
	})
}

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
//
// Invariants:
//   - It only delays proposals, so safety does not depend on it.
//   - A follower that makes progress lacks about the background work of 2*maxLagTicks at most.
//   - A follower that stays throttled without compacting, or stores nothing, delays background work once, for maxBlockingTicks.
type pacing struct {
	// targetIndex was the leader's last index lagTicks ago.
	targetIndex uint64
	lagTicks    int
	// blockingTicks counts the consecutive ticks in which the follower was throttled, or was behind and stored nothing.
	blockingTicks int
	// compactionProgress is the follower's last Host.GetCompactionProgress that was not 0.
	compactionProgress uint64
}

// recordCompactionProgress keeps background work waiting for a follower whose compactions throttle it for minutes.
func (p *pacing) recordCompactionProgress(progress uint64) {
	if progress != 0 && progress != p.compactionProgress {
		p.compactionProgress, p.blockingTicks = progress, 0
	}
}

func (m *member) isBehind() bool {
	// The long cycles of a saturated leader delay its ticks, so the size of the queue counts too.
	return m.throttled || m.Match < m.pacing.targetIndex && (m.pacing.lagTicks >= maxLagTicks || m.link.IsCongested())
}

// tickPacing precedes the reset of m.advanced.
func (m *member) tickPacing(lastIndex uint64) {
	p := &m.pacing
	if p.lagTicks++; m.Match >= p.targetIndex {
		p.targetIndex, p.lagTicks = lastIndex, 0
	}
	if p.blockingTicks++; !m.isBehind() || m.advanced && !m.throttled {
		p.blockingTicks = 0
	}
}

// MustDelayBackgroundWork reports whether a leader is throttled, or has a follower that must catch up first.
func (g *Group) MustDelayBackgroundWork() bool {
	return g.leader != nil && (g.IsThrottled() || g.hasMember(func(m *member) bool {
		// Match is 0 until a follower answers the first probe of a term, which takes a slow one long.
		needsSnapshot := m.receivesSnapshot || m.Next <= g.log.truncatedIndex
		return m.isBehind() && m.pacing.blockingTicks < maxBlockingTicks && m.isLive() && !needsSnapshot && g.hasSpace(m)
	}))
}

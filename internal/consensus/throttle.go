package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/wire"
)

// A leader proposes only what can commit. A throttled follower tells its leader
// at once, but takes entries until it is full, so those in flight still commit.

// IsThrottled reports whether writes must wait for this replica's disk or,
// on a leader, for the disks of a majority.
func (g *Group) IsThrottled() bool {
	return g.host.IsThrottled(g) || (g.leader != nil && g.leader.hasThrottledMajority)
}

// ReportThrottlingEnd tells the leader if a follower's throttling has ended.
func (g *Group) ReportThrottlingEnd() {
	if g.throttledTerm != 0 {
		g.reportThrottling()
	}
}

// reportThrottling sends the leader a heartbeat response when throttling starts
// or ends. That also makes the leader repeat the appends that were dropped.
func (g *Group) reportThrottling() {
	throttledTerm := uint64(0)
	if g.leader == nil && g.leaderID != 0 && g.host.IsThrottled(g) {
		throttledTerm = g.term
	}
	if throttledTerm == g.throttledTerm {
		return
	}
	g.throttledTerm = throttledTerm
	if g.active {
		g.sendToReplica(wire.Message{Kind: kindHeartbeatResponse, To: g.leaderID, Term: g.term})
	}
}

// updateThrottledMajority reports whether any live follower is throttled.
func (g *Group) updateThrottledMajority() (hasThrottledFollower bool) {
	hasThrottledFollower = slices.ContainsFunc(g.members, func(m member) bool { return m.throttled && m.isLive() })
	g.leader.hasThrottledMajority = hasThrottledFollower &&
		!hasMajority(g.members, func(voter *member) bool { return !voter.throttled && voter.isLive() })
	return hasThrottledFollower
}

// hasUnthrottledFollowerMajority reports whether another leader could commit without this replica.
func (g *Group) hasUnthrottledFollowerMajority() bool {
	return hasMajority(g.members, func(voter *member) bool {
		return voter.id != g.id && !voter.throttled && voter.isLive() && !g.sharesCompactionDebt(voter)
	})
}

// hasReserveFor reports whether a full replica takes the entries of an append.
func (g *Group) hasReserveFor(m *wire.Message) bool {
	return len(m.Entries) > 0 && !slices.ContainsFunc(m.Entries, func(entry *raftpb.Entry) bool {
		return entry.GetType() != raftpb.EntryNormal || !g.host.HasReserveFor(g, entry.Data)
	})
}

// trimEntries drops the entries of an append that the log has no room for, and reports whether to handle
// the rest. The leader sends them again. A replica that is not throttled takes one entry of any size.
func (g *Group) trimEntries(m *wire.Message, isThrottled bool) bool {
	room := max(g.host.GetLogRoom(), 0)
	for count, entry := range m.Entries {
		if room -= int64(len(entry.Data)); room < 0 && (count > 0 || isThrottled) {
			m.Entries = m.Entries[:count]
			return count > 0
		}
	}
	return true
}

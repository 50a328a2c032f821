package consensus

import (
	"slices"

	"github.com/dorellpay/onelog/internal/transport"
)

// HasLaggingFollower reports whether a live member of a leader lacks the entry at index.
func (g *Group) HasLaggingFollower(index uint64) bool {
	if g.leader == nil {
		return false
	}
	return slices.ContainsFunc(g.members, func(m member) bool { return m.link != nil && m.Match < index && m.isLive() })
}

// AreMembersHealthy reports whether the members' nodes show no sign that one of them needs old entries.
// Every replica checks that, because it may have to send them after an election.
func (g *Group) AreMembersHealthy() bool {
	const mask = transport.FlagReady | transport.FlagUnfit | transport.FlagHasLaggingFollower
	for index := range g.members {
		if m := &g.members[index]; m.link != nil && (m.isLearner || !m.isLive() || m.link.GetFlags()&mask != transport.FlagReady) {
			return false
		}
	}
	return true
}

package consensus

import (
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The comparison of an only voter asks no replica, although its disk may be from before the shard
// had other voters. The host must rule that out. See journal/old-only-voter-beside-outdated-nodes.md.

// IsUnverifiedOnlyVoter reports a replica that has ended no comparison, and has no other voter in any membership that it knows.
func (g *Group) IsUnverifiedOnlyVoter() bool {
	switch a := &g.activation; {
	case a.hasCompared || g.hasOtherVoter(g.membership):
		return false
	case a.comparison != nil:
		return !slices.ContainsFunc(a.comparison.memberships, g.hasOtherVoter)
	default:
		return !slices.ContainsFunc(g.listMemberships(), g.hasOtherVoter)
	}
}

// SetOnlyVoterWait keeps the comparison from ending while reason is not empty and IsUnverifiedOnlyVoter holds.
func (g *Group) SetOnlyVoterWait(reason string) { g.activation.onlyVoterWait = reason }

func (g *Group) hasOnlyVoterWait() bool {
	return g.activation.onlyVoterWait != "" && g.IsUnverifiedOnlyVoter()
}

// IsOutdatedBy reports whether another replica of the shard, which need not be loaded,
// results from a membership change that this replica's log lacks.
func (g *Group) IsOutdatedBy(other *nodev1.ReplicaStatus) bool {
	memberships := g.listMemberships()
	last := memberships[len(memberships)-1]
	return other.GetMembership().GetVersion() > last.Version || other.GetReplicaId() >= last.NextReplicaId
}

// MayBeOldOnlyVoter reports an only voter whose shard has more replicas in the topology, although no recovery has removed them.
// The node may have received that topology after the replica's activation.
func (g *Group) MayBeOldOnlyVoter() bool {
	return g.lacksWriteQuorum && !g.membership.IsRecovered() && !g.hasOtherVoter(g.membership)
}

func (g *Group) hasOtherVoter(membership *nodev1.Membership) bool {
	return slices.ContainsFunc(membership.Members, func(m *nodev1.Member) bool { return !m.Learner && m.ReplicaId != g.id })
}

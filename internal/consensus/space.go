package consensus

import (
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/transport"
)

// A shard grows while a majority of its voters has space. A member that is out of space is then
// excluded: it takes no entries, and so keeps the room to vote, flush and erase. Its records
// cannot expire meanwhile, so it gets snapshots, which free its space once the shard has shrunk.
// None of this affects safety. See journal/full-disks.md.

const (
	// The interval between the snapshots of an excluded member doubles, from 10 s to 43 minutes.
	excludedSnapshotTicks, maxExcludedSnapshotShift = 10 * stableTicks, 8
)

// spaceView is the result of UpdateSpace.
type spaceView struct {
	hasLowMember, lacksSpace, isOutOfSpace, isExcluded, isLocalNodeLow bool
}

// exclusion is a leader's state of a member that is excluded, and zero for any other.
type exclusion struct {
	// ticks counts those with a lag since the last snapshot.
	ticks, snapshotCount int
	isActive             bool
}

// HasLowMember reports whether the node of any live member is low on space.
func (g *Group) HasLowMember() bool { return g.space.hasLowMember }

// LacksSpace reports whether every live majority has a voter that is low on space.
func (g *Group) LacksSpace() bool { return g.space.lacksSpace }

// IsOutOfSpace reports whether every live majority has a voter that is out of space.
func (g *Group) IsOutOfSpace() bool { return g.space.isOutOfSpace }

// IsExcluded reports whether the replica is out of space, and a majority commits without it.
func (g *Group) IsExcluded() bool { return g.space.isExcluded }

// UpdateSpace runs at each tick, with the flags of the local node. The metadata
// group is small and must stay writable for changes of the fleet, so it ignores them.
func (g *Group) UpdateSpace(ownFlags transport.Flags) {
	hasFlag := func(m *member, flag transport.Flags) bool {
		if m.link == nil {
			return ownFlags&flag != 0
		}
		return m.link.GetFlags()&flag != 0
	}
	hasLowMember := g.hasMember(func(m *member) bool { return hasFlag(m, transport.FlagLowOnSpace) })
	if g.shard == keyspace.MetadataShard || !hasLowMember && !g.space.hasLowMember {
		return
	}
	hasMajorityWithout := func(flag transport.Flags) bool {
		return hasMajority(g.members, func(voter *member) bool { return voter.isLive() && !hasFlag(voter, flag) })
	}
	canExclude, lacksSpace := hasMajorityWithout(transport.FlagOutOfSpace), hasLowMember && !hasMajorityWithout(transport.FlagLowOnSpace)
	// No exclusion begins in a shard that has stopped growing, whose members dip into their reserves as they rewrite it.
	isExcluded := canExclude && ownFlags&transport.FlagOutOfSpace != 0 && (g.space.isExcluded || !lacksSpace)
	g.space = spaceView{hasLowMember, lacksSpace, lacksSpace && !canExclude, isExcluded, ownFlags&transport.FlagLowOnSpace != 0}
	for index := range g.members {
		if follower := &g.members[index]; g.leader != nil && follower.throttled && canExclude && hasFlag(follower, transport.FlagOutOfSpace) {
			g.tickExclusion(follower)
		} else {
			follower.exclusion = exclusion{}
		}
	}
}

func (g *Group) tickExclusion(follower *member) {
	e := &follower.exclusion
	if e.isActive = true; follower.receivesSnapshot || follower.Match >= g.appliedIndex {
		return
	}
	if e.ticks++; e.ticks >= excludedSnapshotTicks<<min(e.snapshotCount, maxExcludedSnapshotShift) {
		*e = exclusion{snapshotCount: e.snapshotCount + 1}
		g.startSnapshot(follower)
		e.isActive = true
	}
}

package consensus

import (
	"fmt"
	"maps"
	"slices"
)

// The longest log among the answers may belong to a replica that cannot win an election. A replica that stays
// below its floor without a leader therefore compares once more, for the lowest floor. See journal/comparison-waits.md.

// floorTimeoutTicks leaves time for several elections.
const floorTimeoutTicks = 4 * stableTicks

// tickFloor runs while the replica is below its floor, and has neither a leader nor a comparison.
func (g *Group) tickFloor() {
	a := &g.activation
	if a.leaderlessTicks++; a.leaderlessTicks == floorTimeoutTicks && !a.hasLowestFloor {
		// The fence keeps a replica whose answer is discarded from committing with a lost acknowledgement.
		g.startComparison(g.term + 1)
		a.comparison.seeksLowestFloor = true
	}
}

// describeFloorWait reports that no candidate has reached even the lowest floor, although a majority is connected.
func (g *Group) describeFloorWait() string {
	a := &g.activation
	if !a.hasLowestFloor || a.comparison != nil || a.leaderlessTicks < floorTimeoutTicks || g.leaderID != 0 || g.IsDiskCurrent() || !g.HasLiveMajority() {
		return ""
	}
	return fmt.Sprintf("the disk may be old: it votes only for a log that reaches index %d of term %d, as that of node %d does, and no such replica has won an election",
		a.floor.index, a.floor.term, a.floorNodeID)
}

// discardLongestAnswers leaves answers that would be a complete comparison by themselves.
func (g *Group) discardLongestAnswers() {
	c := g.activation.comparison
	for _, replicaID := range slices.SortedFunc(slices.Values(slices.Sorted(maps.Keys(c.answers))), func(a, b uint64) int { return c.answers[b].end.compare(c.answers[a].end) }) {
		longest := c.answers[replicaID]
		if delete(c.answers, replicaID); !g.hasEnoughAnswers() || !g.hasNewestMembership() {
			c.answers[replicaID] = longest
			return
		}
	}
}

// hasNewestMembership reports whether this replica, or one that has answered, has applied the membership by which answers are counted.
func (g *Group) hasNewestMembership() bool {
	c := g.activation.comparison
	version := g.membership.Version
	for _, received := range c.answers {
		version = max(version, received.membershipVersion)
	}
	return version >= c.memberships[0].Version
}

func (g *Group) hasEnoughAnswers() bool {
	for _, membership := range g.activation.comparison.memberships {
		if _, missingCount := g.countAnswers(membership); missingCount > 0 {
			return false
		}
	}
	return true
}

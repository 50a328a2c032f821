package consensus

import (
	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// stallCheckTicks separates the checks of a stalled leader.
	stallCheckTicks = stableTicks / 2
	// maxStalledRoundCount rounds exceed the time in which a voter with a slow sync reports that it is throttled.
	maxStalledRoundCount = 3
	// abstentionTicks is how long a stalled leader leaves the elections to the other voters.
	abstentionTicks = 2 * stableTicks
)

// stall judges a leader by its results. A leader is stalled while its entries do not commit, or while it refuses writes
// for lack of a majority that can store them. Whatever the cause, it gives up the shard if a follower reaches a majority of
// idle voters: those that are neither throttled nor catching up. See journal/stalled-leader-blocks-majority.md.
//
// Invariants:
//   - It only ends a leadership, so safety does not depend on it.
//   - A leader stays while no follower could do better. It then still serves reads.
//   - The timeout counts rounds of confirmation, which queue behind the entries. A delay of all messages thus extends it.
//   - A leader that is not stalled sends no message for it.
type stall struct {
	ticks int
	// lacksCommit is set while entries wait for a commit. Compaction debt only makes a leader refuse writes, so it is then not the cause.
	lacksCommit bool
	// awaitedRound is 0 while no follower reaches an idle majority. roundCount counts the rounds that such a majority has confirmed.
	awaitedRound uint64
	roundCount   int
}

// isProven reports whether the leader gives up the shard, without waiting for its entries to commit.
func (s *stall) isProven() bool { return s.roundCount >= maxStalledRoundCount }

// tickStall precedes the update of tickLastIndex. It may end the leadership.
func (g *Group) tickStall() (busy bool) {
	l, s := g.leader, &g.leader.stall
	s.lacksCommit = g.hardState.Commit == l.tickCommit && l.tickCommit < l.tickLastIndex
	l.tickCommit = g.hardState.Commit
	// tickTransfer handles a throttled leader whose followers could commit without it.
	if !s.lacksCommit && !g.space.lacksSpace && (!g.IsThrottled() || g.hasUnthrottledFollowerMajority()) {
		*s = stall{}
		return false
	}
	if s.ticks++; s.ticks%stallCheckTicks == 0 {
		g.checkStall()
	}
	return s.lacksCommit || s.awaitedRound != 0
}

func (g *Group) checkStall() {
	l, s := g.leader, &g.leader.stall
	couldCommit := func(follower *member) bool { return g.reachesIdleMajority(follower, 0) }
	hasConfirmed := func(follower *member) bool { return g.reachesIdleMajority(follower, s.awaitedRound) }
	switch {
	case !g.hasMember(couldCommit):
		s.awaitedRound, s.roundCount = 0, 0
	case s.isProven():
		g.logger.Debug("resigned because nothing commits", "shard", g.shard, "term", g.term)
		g.resignStalledLeadership()
		return
	case s.awaitedRound == 0:
		s.awaitedRound = l.round + 1
	case g.hasMember(hasConfirmed):
		if s.awaitedRound, s.roundCount = l.round+1, s.roundCount+1; s.isProven() {
			g.election.abstentionTicksLeft = abstentionTicks
			l.transfer = transfer{nodeID: g.chooseSuccessorAmong(couldCommit)}
		}
	}
	for index := range g.members {
		g.members[index].checkedMatch = g.members[index].Match
	}
	if s.awaitedRound != 0 {
		g.repeatConfirmations()
	}
}

// reachesIdleMajority reports whether follower could commit as the leader, with voters that have confirmed round if they are connected
// to this one. A follower without a reachability is assumed to reach all voters, unless the shard lacks space, which can last for days.
func (g *Group) reachesIdleMajority(follower *member, round uint64) bool {
	if follower.link == nil || follower.isLearner || !g.isIdleVoter(follower, round) {
		return false
	}
	hasReport := g.hasReachability(follower)
	if !hasReport && !follower.isLive() {
		return false
	}
	return hasMajorityAt(g.members, func(index int) bool {
		switch voter := &g.members[index]; {
		case voter == follower:
			return !hasReport || follower.reachability.canUse(index)
		case voter.link == nil:
			// This replica votes for no shorter log.
			return follower.Match == g.log.lastIndex && !g.host.IsThrottled(g) && (!g.space.lacksSpace || !g.space.isLocalNodeLow)
		case voter.isLive():
			return g.isIdleVoter(voter, round) && (!hasReport || follower.reachability.isConnectedTo(index))
		default:
			return g.canFollowerUse(follower, index) || !hasReport && !g.space.lacksSpace && voter.nodeID != nodev1.PlaceholderNodeID
		}
	})
}

// isIdleVoter reports whether a follower has confirmed round, and would store an entry at once.
func (g *Group) isIdleVoter(voter *member, round uint64) bool {
	isCatchingUp := voter.receivesSnapshot || voter.Next <= g.log.truncatedIndex || voter.Match != voter.checkedMatch && voter.Match < g.hardState.Commit
	lacksSpace := g.space.lacksSpace && voter.link.GetFlags()&transport.FlagLowOnSpace != 0
	return voter.confirmedRound >= round && !voter.throttled && !isCatchingUp && !lacksSpace &&
		(g.leader.stall.lacksCommit || !g.sharesCompactionDebt(voter))
}

// resignStalledLeadership leaves the next election to the other voters. Unlike resignLeadership, it does not wait for the disk.
func (g *Group) resignStalledLeadership() {
	g.stepDown()
	g.election.abstentionTicksLeft = abstentionTicks
	for index := range g.members {
		if follower := &g.members[index]; follower.link != nil {
			g.sendToReplica(wire.Message{Kind: kindPreVote, To: follower.id, Term: g.term + 1})
		}
	}
}

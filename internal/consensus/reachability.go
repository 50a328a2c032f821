package consensus

import (
	"math"

	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
)

// reachability is a replica's view of the other members. A follower sends it with each heartbeat response, and once
// when it changes, so an idle shard sends no further message. It affects only the choice of a leader, never safety.
type reachability struct {
	// version identifies the membership whose member indexes the masks use. It is 0 in the response of an earlier release.
	version uint16
	// disconnectedMask has the members without a connection.
	disconnectedMask uint16
	// unusableMask has the connected voters that take no entries or reach no majority, and the sender if its majorities lack space.
	unusableMask uint16
}

func (r reachability) encode() uint64 {
	return uint64(r.version) | uint64(r.disconnectedMask)<<16 | uint64(r.unusableMask)<<32
}

func decodeReachability(encoded uint64) reachability {
	return reachability{uint16(encoded), uint16(encoded >> 16), uint16(encoded >> 32)}
}

func (r reachability) isConnectedTo(memberIndex int) bool {
	return r.disconnectedMask>>memberIndex&1 == 0
}

func (r reachability) canUse(memberIndex int) bool {
	return (r.disconnectedMask|r.unusableMask)>>memberIndex&1 == 0
}

// The RejectHint of a pre-vote request, by which a voter without a leader describes itself. That of an earlier release is 0.
const (
	usableVoterHint = 1 + iota
	unusableVoterHint
)

func (g *Group) getVoterHint() uint64 {
	if g.HasLiveMajority() && !g.host.IsThrottled(g) {
		return usableVoterHint
	}
	return unusableVoterHint
}

func (g *Group) getReachabilityVersion() uint16 {
	return uint16(g.membership.Version%math.MaxUint16) + 1
}

// measureReachability also updates the result of ReachesAllVoters.
func (g *Group) measureReachability() reachability {
	measured := reachability{version: g.getReachabilityVersion()}
	g.missesVoter = false
	for index := range g.members {
		isUnusable := false
		switch other := &g.members[index]; {
		case other.link == nil:
			isUnusable = g.space.lacksSpace
		case !other.isLive():
			measured.disconnectedMask |= 1 << index
			g.missesVoter = g.missesVoter || !other.isLearner
		case !other.isLearner:
			// FlagUnfit is less exact than the hint: it covers all shards of a node, and a node that is only slow.
			isUnfit := other.link.GetFlags()&transport.FlagUnfit != 0
			isUnusable = other.voterHint == unusableVoterHint || isUnfit && other.voterHint != usableVoterHint
			g.missesVoter = g.missesVoter || isUnfit
		}
		if isUnusable {
			measured.unusableMask |= 1 << index
		}
	}
	return measured
}

// ReachesAllVoters reports whether, at the last tick, this replica had a connection to each voter, and each was fit.
func (g *Group) ReachesAllVoters() bool { return !g.missesVoter }

func (g *Group) tickReachability() {
	if measured := g.measureReachability(); g.active && g.leader == nil && g.leaderID != 0 && measured != g.election.sentReachability {
		g.sendToReplica(wire.Message{Kind: kindHeartbeatResponse, To: g.leaderID, Term: g.term})
	}
}

// hasReachability reports whether a follower has described its connections in the leader's membership.
func (g *Group) hasReachability(follower *member) bool {
	return follower.reachability.version == g.getReachabilityVersion()
}

// reachesMajority reports whether a live follower is connected to a majority.
func (g *Group) reachesMajority(follower *member) bool {
	if !g.hasReachability(follower) {
		return follower.link.GetFlags()&transport.FlagUnfit == 0
	}
	return hasMajorityAt(g.members, follower.reachability.isConnectedTo)
}

// wouldLoseMember reports whether a member of this leader would get no entries from successor.
// A member that reaches no majority must be replaced, so no leadership moves or stays for its sake.
func (g *Group) wouldLoseMember(successor *member) bool {
	if !g.hasReachability(successor) {
		return successor.declinesLeadership() && !g.hasDisconnectedVoter() || g.hasLiveLearner()
	}
	for index := range g.members {
		other := &g.members[index]
		if other.link != nil && !successor.reachability.isConnectedTo(index) && other.isLive() && (other.isLearner || g.reachesMajority(other)) {
			return true
		}
	}
	return false
}

// wouldGainVoter reports whether successor reaches a usable voter to which this leader has no connection.
func (g *Group) wouldGainVoter(successor *member) bool {
	for index := range g.members {
		if other := &g.members[index]; !other.isLearner && !other.isLive() && g.canFollowerUse(successor, index) {
			return true
		}
	}
	return false
}

// canFollowerUse falls back to the node's flag, which is set if any of its replicas misses a voter.
func (g *Group) canFollowerUse(follower *member, memberIndex int) bool {
	if !g.hasReachability(follower) {
		return !follower.declinesLeadership()
	}
	return follower.reachability.canUse(memberIndex)
}

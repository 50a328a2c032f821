package replica

import (
	"slices"

	"github.com/dorellpay/onelog/internal/wire"
)

// A leader proposes only what can commit. A throttled follower tells its leader
// at once, but takes entries until it is full, so those in flight still commit.

// isThrottled reports whether writes must wait for this replica's disk or,
// on a leader, for the disks of a majority.
func (r *Replica) isThrottled() bool {
	return r.host.IsThrottled(r) || (r.leader != nil && r.leader.hasThrottledMajority)
}

// reportThrottling sends the leader a heartbeat response when throttling starts
// or ends. That also makes the leader repeat the appends that were dropped.
func (r *Replica) reportThrottling() {
	throttledTerm := uint64(0)
	if r.leader == nil && r.leaderID != 0 && r.host.IsThrottled(r) {
		throttledTerm = r.term
	}
	if throttledTerm == r.throttledTerm {
		return
	}
	r.throttledTerm = throttledTerm
	if link := r.findLink(r.leaderID); link != nil && r.active {
		r.sendMessage(link, wire.Message{Kind: kindHeartbeatResponse, To: r.leaderID, Term: r.term, Commit: r.hardState.Commit, Reject: throttledTerm != 0})
	}
}

// updateThrottledMajority reports whether any live follower is throttled.
func (r *Replica) updateThrottledMajority() (hasThrottledFollower bool) {
	hasThrottledFollower = slices.ContainsFunc(r.members, func(m member) bool { return m.throttled && m.isLive() })
	r.leader.hasThrottledMajority = hasThrottledFollower &&
		!hasMajority(r.members, func(voter *member) bool { return !voter.throttled && voter.isLive() })
	return hasThrottledFollower
}

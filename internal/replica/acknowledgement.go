package replica

import "github.com/dorellpay/onelog/internal/wire"

// The leader reports an acknowledgement to the library only when it can have an
// effect. Of five per entry, the first two and the last two have none, and each
// would cost a pass over the library's state. To the library a late report is a
// slow network, so safety does not depend on this file.

func (r *Replica) handleFollowerResponse(follower *member, m *wire.Message) {
	if m.Kind == kindAppendResponse && !m.Reject && m.Index > follower.matchIndex {
		follower.advanced = true
		r.recordAcknowledgement(follower, m.Index)
		if follower.sentIndex < r.log.lastIndex {
			r.reportAcknowledgement(follower)
		}
		return
	}
	if m.Kind == kindHeartbeatResponse {
		follower.commitIndex, follower.throttled = m.Commit, m.Reject
		r.updateThrottledMajority()
	}
	r.sendEmptyAppends = r.sendEmptyAppends || m.Reject || m.Kind == kindHeartbeatResponse
	r.reportAcknowledgement(follower)
	r.stepMessage(follower, m, true)
}

func (r *Replica) recordAcknowledgement(from *member, index uint64) {
	from.matchIndex = max(from.matchIndex, index)
	if commit := r.hardState.Commit; index > commit && !r.leader.canCommit {
		r.leader.canCommit = hasMajority(r.members, func(voter *member) bool { return voter.matchIndex > commit })
	}
}

func (r *Replica) reportAcknowledgement(from *member) {
	if r.leader != nil && from.reportedIndex < from.matchIndex {
		from.reportedIndex = from.matchIndex
		r.stepMessage(from, &wire.Message{Kind: kindAppendResponse, From: from.id, To: r.id, Term: r.term, Index: from.matchIndex}, true)
	}
}

// reportMajority reports the acknowledgements that advance the commit index.
func (r *Replica) reportMajority() {
	if !r.leader.canCommit {
		return
	}
	r.leader.canCommit = false
	for index := range r.members {
		if from := &r.members[index]; from.matchIndex > r.hardState.Commit {
			r.reportAcknowledgement(from)
		}
	}
}

// reportWithheld reports the acknowledgements for which the library's flow control waits.
func (r *Replica) reportWithheld() {
	for index := range r.members {
		if from := &r.members[index]; from.link != nil && from.sentIndex < r.log.lastIndex {
			r.reportAcknowledgement(from)
		}
	}
}

func (r *Replica) reportAllAcknowledgements() {
	for index := range r.members {
		r.reportAcknowledgement(&r.members[index])
	}
}

// HasOutput reports whether Process has anything to do.
func (r *Replica) HasOutput() bool {
	if l := r.leader; l != nil {
		return r.needsReady || l.canCommit || l.needsRound || l.transfer.nodeID != 0 || (l.evaluator != nil && l.evaluator.GetEntrySize() > 0)
	}
	return r.needsReady || r.follower.needsRequest
}

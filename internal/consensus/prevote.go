package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/dorellpay/onelog/internal/wire"
)

// The library counts pre-votes. This file keeps a round from waiting for a timeout when the voters lose
// the leader at different times, or their logs end at different indexes. See journal/failover.md.

// preVote is a request for a pre-vote or its rejection, with the end of the sender's log.
type preVote struct {
	from, term uint64
	end        logEnd
}

// handlePreVote first drops the leader if that is gone. The library ignores votes while it
// knows a leader, so an election needs a majority in which each voter has lost it.
func (g *Group) handlePreVote(sender *member, m *wire.Message) {
	switch {
	case g.leader != nil && sender != nil:
		// The sender does not know this leader, so it needs a heartbeat.
		sender.commitIndex = 0
	case m.From == g.leaderID || g.hasLostLeader():
		g.forgetLeader()
	case g.leaderID != 0:
		g.election.deferredPreVote = preVote{m.From, m.Term, logEnd{m.LogTerm, m.Index}}
	}
	g.handleVoteRequest(sender, m)
}

// handlePreVoteResponse ends a pre-vote when a majority has answered. If a voter with a longer log has rejected it,
// the one with the longest is asked to campaign, which that majority can elect. Only the asking replica
// has campaigned so far, so the vote is not split, and no timeout has to pass. Later rounds
// delegate nothing, because the voter with the longest log may reach no majority.
func (g *Group) handlePreVoteResponse(sender *member, m *wire.Message) {
	e := &g.election
	if e.isDelegated && !m.Reject || g.isOutdatedRejection(m) {
		return
	}
	if g.stepMessage(sender, m, false); g.role != raft.StatePreCandidate || sender == nil || e.isDelegated || e.preVoteCount > 1 {
		return
	}
	if !slices.Contains(e.answeredIDs, m.From) {
		e.answeredIDs = append(e.answeredIDs, m.From)
	}
	// A release without KindCampaign names no log end.
	if end := (logEnd{m.LogTerm, m.Index}); m.Reject && sender.isFitVoter() && end.compare(g.getLogEnd()) > 0 && end.compare(e.longestRejection.end) > 0 {
		e.longestRejection = preVote{from: m.From, end: end}
	}
	hasAnswered := func(voter *member) bool { return voter.link == nil || slices.Contains(e.answeredIDs, voter.id) }
	if e.isDelegated = e.longestRejection.from != 0 && hasMajority(g.members, hasAnswered); e.isDelegated {
		g.sendToReplica(wire.Message{Kind: wire.KindCampaign, To: e.longestRejection.from, Term: g.term})
	}
}

// isOutdatedRejection reports a rejection by a voter whose term and log let it grant the present request. It answers
// an earlier one, which that voter has deferred. The library would count it, and ignore the grant that follows.
func (g *Group) isOutdatedRejection(m *wire.Message) bool {
	return m.Reject && m.Term <= g.term && m.Index != 0 && (logEnd{m.LogTerm, m.Index}).compare(g.getLogEnd()) <= 0
}

// handleCampaignRequest has no effect on a replica that has a leader, a later term or a campaign of its own.
func (g *Group) handleCampaignRequest(m *wire.Message) {
	if g.role == raft.StateFollower && g.leaderID == 0 && m.Term >= g.term {
		g.startCampaign()
	}
}

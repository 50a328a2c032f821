package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/wire"
)

// electionTimer replaces the library's. A follower with a leader runs no timer:
// node liveness tells it when the leader is gone.
type electionTimer struct {
	ticksLeft int
	// lossTicksLeft starts at the loss of a leader, and bounds how long requests wait for the first candidate.
	lossTicksLeft int
	// The counts are since the last known leader.
	preVoteCount, termCount int
	silentAudits            int
	// abstentionTicksLeft keeps a replica that was stalled as the leader from campaigning.
	abstentionTicksLeft int
	// sentReachability is the last one that the current leader was sent.
	sentReachability reachability
	// transferTerm is the term of the latest leadership transfer, in which this replica was the target or was asked for its vote.
	transferTerm uint64
	// deferredPreVote is the latest request that arrived while this follower knew a leader, or the zero value.
	deferredPreVote preVote
	// answeredIDs are the voters that have answered this replica's pre-vote. longestRejection is from the
	// one with the longest log that has rejected it. isDelegated is set once that voter was asked to campaign.
	answeredIDs      []uint64
	longestRejection preVote
	isDelegated      bool
	// grantedIDs are the voters whose votes this candidate has counted in its term.
	// disconnectedIDs are the others whose connection has changed in that term.
	grantedIDs, disconnectedIDs []uint64
}

// refreshRole reads the role, the term and the leader from the library, and
// reacts to their changes.
func (g *Group) refreshRole() {
	status := g.loadLibrary().BasicStatus()
	termChanged, leaderChanged := status.GetTerm() != g.term, status.Lead != g.leaderID
	g.role, g.term, g.leaderID = status.RaftState, status.GetTerm(), status.Lead
	if g.needsReady = true; termChanged {
		g.election.grantedIDs, g.election.disconnectedIDs = nil, nil
	}
	if g.leader != nil && (termChanged || g.role != raft.StateLeader) {
		g.endLeadership()
	}
	if g.leader == nil && g.role == raft.StateLeader {
		g.beginLeadership()
	}
	switch {
	case g.leaderID != 0 && (leaderChanged || termChanged):
		g.election.preVoteCount, g.election.termCount, g.election.deferredPreVote = 0, 0, preVote{}
		g.election.lossTicksLeft, g.election.sentReachability, g.reads.needsRequest = 0, reachability{}, true
	case g.leaderID == 0 && termChanged:
		// The time doubles with each failure, so that slow syncs cannot prevent all elections.
		ticks := min(retryTicks<<min(g.election.termCount, 8), 2*stableTicks)
		if g.term == g.election.transferTerm {
			// A transfer has one candidate, so no vote is split. An overloaded one is slow, and HandlePeerChange reports a failed one.
			ticks = max(ticks, stableTicks)
		}
		g.election.ticksLeft = g.addJitter(ticks)
		g.election.termCount++
	case leaderChanged:
		g.scheduleCampaign()
	}
}

// scheduleCampaign staggers the live voters by rank, so that they do not split the vote.
func (g *Group) scheduleCampaign() {
	rank, ownPriority := 0, g.getPriority(g.id, g.nodeID)
	for index := range g.members {
		other := &g.members[index]
		if other.isFitVoter() && g.getPriority(other.id, other.nodeID) < ownPriority {
			rank++
		}
	}
	g.election.preVoteCount, g.election.ticksLeft = 0, 0
	if rank > 0 {
		g.election.ticksLeft = rank + 1
	}
	if g.host.IsUnfit() || g.isDamaged {
		// The other replicas campaign first.
		g.election.ticksLeft += stableTicks
	}
	if g.election.ticksLeft == 0 && g.leaderID == 0 {
		g.startCampaign()
	}
}

// rescheduleCampaign never delays a running timer, because a peer's connection may change more often than that expires.
func (g *Group) rescheduleCampaign() {
	previousTicks := g.election.ticksLeft
	if g.scheduleCampaign(); previousTicks > 0 && g.election.preVoteCount == 0 {
		g.election.ticksLeft = min(g.election.ticksLeft, previousTicks)
	}
}

// getPriority is lowest for the preferred node. The order of the others is the
// same for all shards of a concentrated copyset, which keeps a failed node's
// leaderships together. Otherwise it varies by shard, which spreads them.
func (g *Group) getPriority(replicaID uint64, nodeID uint32) uint64 {
	if nodeID == g.preferredNodeID {
		return 0
	}
	if g.isConcentrated {
		return leaders.GetSuccessorRank(g.preferredNodeID, uint64(nodeID))
	}
	if g.host.GetFormatVersion() < format.EpochVersion {
		// Earlier releases combine the two IDs with OR. Members that disagree on the order would transfer the leadership back and forth.
		replicaID &^= uint64(g.shard) << 32
	}
	return leaders.GetSuccessorRank(g.shard, replicaID)
}

func (g *Group) startCampaign() {
	g.election.preVoteCount++
	g.election.answeredIDs, g.election.longestRejection, g.election.isDelegated = g.election.answeredIDs[:0], preVote{}, false
	ticks := min(1+g.election.preVoteCount, stableTicks/2)
	g.election.ticksLeft = g.addJitter(ticks)
	if g.leader == nil && g.election.abstentionTicksLeft == 0 && g.isVoter() && g.mayVoteFor(g.getLogEnd()) {
		_ = g.loadLibrary().Campaign()
		g.refreshRole()
	}
}

// addJitter returns a random value in [ticks, 2*ticks).
func (g *Group) addJitter(ticks int) int { return ticks + int(g.host.GetRandom()%uint64(ticks)) }

func (g *Group) tickElection() (busy bool) {
	if g.leaderID != 0 {
		// A message can be processed after the loss of its connection was.
		if !g.hasLostLeader() {
			return false
		}
		g.forgetLeader()
		return true
	}
	g.election.lossTicksLeft = max(g.election.lossTicksLeft-1, 0)
	if g.election.ticksLeft--; g.election.ticksLeft <= 0 {
		g.startCampaign()
	}
	return true
}

// forgetLeader also answers the request of a voter that has noticed the leader's failure first.
func (g *Group) forgetLeader() {
	if g.role != raft.StateFollower || g.leaderID == 0 {
		return
	}
	g.election.lossTicksLeft = retryTicks / 2
	_ = g.loadLibrary().ForgetLeader()
	g.refreshRole()
	if request := g.election.deferredPreVote; request.from != 0 {
		g.election.deferredPreVote = preVote{}
		g.handleVoteRequest(g.findMember(request.from), &wire.Message{
			Kind: kindPreVote, From: request.from, To: g.id, Term: request.term, LogTerm: request.end.term, Index: request.end.index,
		})
	}
}

// hasLostLeader reports whether the connection to the known leader has ended.
func (g *Group) hasLostLeader() bool {
	link := g.findLink(g.leaderID)
	return g.leader == nil && g.leaderID != 0 && (link == nil || link.GetLiveStoreID() == 0)
}

// GetCandidateNodeID returns the node that this follower has voted for in an election that may still run, or 0.
func (g *Group) GetCandidateNodeID() uint32 {
	if candidate := g.findMember(g.hardState.Vote); candidate != nil && candidate.isFitVoter() && g.role == raft.StateFollower && g.getLogEnd().term < g.term {
		return candidate.nodeID
	}
	return 0
}

// AwaitsElection reports whether this replica is a candidate, or has just lost its leader and expects a candidate.
// A redirect would then name no node, and the client would have to poll for the result.
func (g *Group) AwaitsElection() bool {
	return g.role == raft.StateCandidate || g.election.lossTicksLeft > 0 && g.GetCandidateNodeID() == 0 && g.HasLiveMajority()
}

func (g *Group) handleVoteRequest(sender *member, m *wire.Message) {
	if g.mayVoteFor(logEnd{m.LogTerm, m.Index}) {
		if m.Kind == kindVote && len(m.Context) > 0 && m.Term > g.term {
			g.election.transferTerm = m.Term
		}
		g.stepMessage(sender, m, false)
	}
}

func (g *Group) handleVoteResponse(sender *member, m *wire.Message) {
	if e := &g.election; g.role == raft.StateCandidate && m.Term == g.term && !m.Reject {
		if slices.Contains(e.disconnectedIDs, m.From) {
			return
		} else if !slices.Contains(e.grantedIDs, m.From) {
			e.grantedIDs = append(e.grantedIDs, m.From)
		}
	}
	g.stepMessage(sender, m, false)
}

// discardVote keeps the invariant that a candidate counts no vote of a voter whose connection has changed in its term. That
// voter may return with a disk that lacks the vote. The campaign starts again only if it has counted that vote, or needs it.
func (g *Group) discardVote(peer *member) {
	e := &g.election
	if !slices.Contains(e.disconnectedIDs, peer.id) {
		e.disconnectedIDs = append(e.disconnectedIDs, peer.id)
	}
	mayGrant := func(voter *member) bool { return voter.isLive() && !slices.Contains(e.disconnectedIDs, voter.id) }
	if slices.Contains(e.grantedIDs, peer.id) || !hasMajority(g.members, mayGrant) {
		g.startCampaign()
	}
}

// HandlePeerChange reacts to a new connection to a node (up), or the loss of one.
func (g *Group) HandlePeerChange(link Link, up bool) {
	peer := g.findMemberOnNode(link.GetNodeID())
	if peer != nil {
		peer.voterHint = 0
	}
	if g.reviseEvidence(link.GetNodeID()); !g.active {
		return
	}
	switch {
	case g.leader != nil && !up && !g.HasLiveMajority() && !g.leader.isReady:
		// The connection may carry votes but no entries. This replica would then win each election, in terms too short for tickStall.
		g.resignStalledLeadership()
	case g.leader != nil && !up && !g.HasLiveMajority():
		// The others are electing a leader. Requests that stayed here would learn of it only by their timeout.
		g.stepDown()
		g.scheduleCampaign()
	case g.leader != nil && peer != nil:
		// Messages may be lost, and the follower may have restarted.
		peer.commitIndex, peer.fitTicks, peer.rejoinIndex = 0, 0, g.hardState.Commit
		if peer.State == tracker.StateReplicate {
			peer.BecomeProbe()
		}
		if up && g.leader.stall.awaitedRound != 0 {
			// The connection may again fail at its first entry.
			g.repeatConfirmations()
		}
		if up {
			g.broadcastHeartbeat()
		}
	case !up && g.findLink(g.leaderID) == link:
		g.forgetLeader()
	case peer != nil && g.role == raft.StateCandidate:
		g.discardVote(peer)
	case up && peer != nil && g.role == raft.StatePreCandidate:
		g.rescheduleCampaign()
	case !up && peer != nil && g.leaderID == 0 && g.election.preVoteCount+g.election.termCount == 0:
		// The successor may have failed together with the leader.
		g.rescheduleCampaign()
	case !up && peer != nil && g.leaderID == 0 && g.term == g.election.transferTerm && peer.id == g.hardState.Vote:
		// The target of the transfer has failed before its first entry.
		g.rescheduleCampaign()
	}
}

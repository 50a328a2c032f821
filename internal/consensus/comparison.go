package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// logEnd is the last entry of a log.
type logEnd struct{ term, index uint64 }

func (e logEnd) compare(other logEnd) int {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index))
}

func (g *Group) getLogEnd() logEnd { return logEnd{g.log.getTerm(g.log.lastIndex), g.log.lastIndex} }

// comparison bounds what a replica may have acknowledged or voted for before its
// disk was rolled back, as the recovery of Viewstamped Replication does. It asks
// so many other voters that one of them was in every majority with this replica.
//
// A leader that gives no answer may hold an acknowledgement of the earlier
// process, and complete a majority with a voter that has already answered. The
// voters are then asked again with a fence: a later term, which they enter first.
type comparison struct {
	// nonce keeps an answer to an earlier comparison from matching.
	nonce uint64
	// fenceTerm is 0 until a fence is needed.
	fenceTerm uint64
	// seeksLowestFloor implies a fence.
	seeksLowestFloor bool
	ticks            int
	// memberships has the newest applied membership that is known, and then the
	// later ones that are in some log. Any of them may be in effect.
	memberships []*nodev1.Membership
	// answers is indexed by replica ID. askedIDs got a request in this retry interval.
	answers  map[uint64]answer
	askedIDs []uint64
}

type answer struct {
	nodeID   uint32
	term     uint64
	end      logEnd
	isLeader bool
	tailLoss logstore.TailLoss
	// membershipVersion is that of the sender's applied membership.
	membershipVersion uint64
}

func (g *Group) startComparison(fenceTerm uint64) {
	c := &comparison{nonce: g.host.GetRandom(), fenceTerm: fenceTerm, answers: map[uint64]answer{}}
	if previous := g.activation.comparison; previous != nil {
		c.memberships = previous.memberships
	}
	g.activation.comparison = c
	g.recordMemberships(g.listMemberships())
}

// listMemberships returns the applied membership, and those of the entries after it.
func (g *Group) listMemberships() []*nodev1.Membership {
	memberships := []*nodev1.Membership{g.membership}
	for _, entry := range g.GetUnappliedEntries() {
		if entry.GetType() == raftpb.EntryNormal {
			continue
		}
		// Applying the entry reports a decoding error.
		change, membership := &raftpb.ConfChange{}, &nodev1.Membership{}
		if proto.Unmarshal(entry.Data, change) == nil && membership.UnmarshalVT(change.Context) == nil {
			memberships = append(memberships, membership)
		}
	}
	return memberships
}

// recordMemberships gives the comparison one replica's result of listMemberships.
func (g *Group) recordMemberships(listed []*nodev1.Membership) {
	for _, membership := range listed {
		g.acceptAbsence(membership)
	}
	g.activation.comparison.mergeMemberships(listed)
}

// mergeMemberships adds one replica's result of listMemberships.
func (c *comparison) mergeMemberships(listed []*nodev1.Membership) {
	all := slices.Concat(c.memberships, listed)
	applied := all[0]
	if listed[0].IsLaterThan(applied) {
		applied = listed[0]
	}
	c.memberships = []*nodev1.Membership{applied}
	for _, membership := range all {
		if membership.IsLaterThan(applied) && !slices.ContainsFunc(c.memberships, membership.EqualVT) {
			c.memberships = append(c.memberships, membership)
		}
	}
}

// countAnswers returns the other voters of a membership that have not answered,
// and how many more answers it needs. The replica counts as a voter even if the
// membership lacks its promotion. The answer of a voter that is no witness does not count.
func (g *Group) countAnswers(membership *nodev1.Membership) (silent []*nodev1.Member, missingCount int) {
	otherCount := 0
	for _, voter := range membership.Members {
		if !voter.Learner && voter.ReplicaId != g.id {
			otherCount++
			if _, found := g.activation.comparison.answers[voter.ReplicaId]; !found {
				silent = append(silent, voter)
			}
		}
	}
	// A majority has (otherCount+1)/2 other voters, and not all of them may be silent.
	unknownCount := len(silent) + len(g.listNonWitnesses(membership, len(silent) == 0))
	return silent, min(max(unknownCount-(otherCount+1)/2+1, 0), unknownCount)
}

// advanceComparison sends the requests that are due, and ends a comparison that has its answers.
func (g *Group) advanceComparison() {
	if g.canConfirmMarker() {
		g.acceptDisk()
		return
	}
	c := g.activation.comparison
	hasEnough, hasAll := true, true
	for _, membership := range c.memberships {
		silent, missingCount := g.countAnswers(membership)
		hasEnough, hasAll = hasEnough && missingCount == 0, hasAll && len(silent) == 0
		for _, voter := range slices.Concat(silent, g.listNonWitnesses(membership, len(silent) == 0)) {
			g.requestAnswer(voter)
		}
	}
	highest := c.findHighestAnswer()
	switch {
	case !hasEnough || g.hasLostOnlyCopy():
	case c.seeksLowestFloor && !hasAll && c.ticks < stableTicks:
		// Each further answer may replace a longer one.
	case hasAll || highest.isLeader || c.fenceTerm != 0:
		g.finishComparison()
	case c.ticks >= retryTicks:
		g.startComparison(highest.term + 1)
		g.advanceComparison()
	}
}

func (g *Group) requestAnswer(voter *nodev1.Member) {
	c := g.activation.comparison
	if voter.NodeId == g.nodeID || voter.IsPlaceholder() || slices.Contains(c.askedIDs, voter.ReplicaId) {
		return
	}
	link := g.host.GetLink(voter.NodeId)
	link.Require()
	if link.GetLiveStoreID() == voter.StoreId {
		c.askedIDs = append(c.askedIDs, voter.ReplicaId)
		g.sendMessage(link, wire.Message{Kind: wire.KindCompare, To: voter.ReplicaId, Term: max(c.fenceTerm, 1), Commit: c.nonce})
	}
}

func (g *Group) tickComparison() {
	c := g.activation.comparison
	if c.ticks++; c.ticks%retryTicks == 0 {
		c.askedIDs = nil
	}
	g.advanceComparison()
}

// lacksCurrentAnswer reports a pre-vote from a voter that has not answered, or whose log has grown since.
func (c *comparison) lacksCurrentAnswer(m *wire.Message) bool {
	return m.Kind == kindPreVote && c.answers[m.From].end.compare(logEnd{m.LogTerm, m.Index}) < 0
}

// findHighestAnswer returns an answer with the highest term, its leader's if there is one.
func (c *comparison) findHighestAnswer() (highest answer) {
	for _, candidate := range c.answers {
		if candidate.term > highest.term || (candidate.term == highest.term && candidate.isLeader) {
			highest = candidate
		}
	}
	return highest
}

// finishComparison adopts the answers' highest term as already voted, and their longest log as the floor.
func (g *Group) finishComparison() {
	a := &g.activation
	if !a.hasCompared {
		term := max(g.hardState.Term, a.comparison.findHighestAnswer().term)
		if term > g.hardState.Term || g.hardState.Vote == 0 {
			g.storeInactiveVote(term, g.id)
		}
	}
	a.floor, a.leaderlessTicks, a.hasLowestFloor = logEnd{}, 0, a.comparison.seeksLowestFloor
	if g.discardLearnerAnswers(); a.hasLowestFloor {
		g.discardLongestAnswers()
	}
	for _, received := range a.comparison.answers {
		if received.end.compare(a.floor) > 0 {
			a.floor, a.floorNodeID = received.end, received.nodeID
		}
	}
	// A marker without its handshakes is no evidence.
	a.comparison, a.hasCompared, a.isCurrent, a.unverifiedNodeIDs = nil, true, false, nil
}

// discardLearnerAnswers keeps the log of a learner, whose promotion is not applied, from becoming the floor. It cannot
// campaign, so no candidate would reach that floor. Every voter must have answered, and must suffice without that learner.
func (g *Group) discardLearnerAnswers() {
	c := g.activation.comparison
	for _, membership := range c.memberships {
		if silent, _ := g.countAnswers(membership); len(silent) > 0 {
			return
		}
	}
	allAnswers := maps.Clone(c.answers)
	for _, listed := range c.memberships[0].Members {
		isPromoted := func(m *nodev1.Member) bool { return m.ReplicaId == listed.ReplicaId && !m.Learner }
		if listed.Learner && slices.ContainsFunc(c.memberships[1:], func(pending *nodev1.Membership) bool { return slices.ContainsFunc(pending.Members, isPromoted) }) {
			delete(c.answers, listed.ReplicaId)
		}
	}
	if !g.hasEnoughAnswers() {
		c.answers = allAnswers
	}
}

// storeInactiveVote bypasses the library, whose next instance starts from the hard state.
func (g *Group) storeInactiveVote(term, vote uint64) {
	g.hardState.Term, g.hardState.Vote = term, vote
	g.library, g.needsReady, g.role, g.term, g.leaderID = nil, false, raft.StateFollower, term, 0
	g.host.AppendLog(g.shard, g.hardState, nil)
}

// adoptTerm makes an active or inactive replica a follower in term, if that is later than its own.
func (g *Group) adoptTerm(term uint64) {
	if term > g.term && g.active {
		g.stepMessage(nil, &wire.Message{Kind: kindHeartbeatResponse, From: g.id, To: g.id, Term: term}, false)
	} else if term > g.term {
		g.storeInactiveVote(term, 0)
	}
}

// answerComparison answers once the reported term and log are durable. An
// inactive replica answers too, because all voters may have restarted.
func (g *Group) answerComparison(link Link, m *wire.Message) {
	g.addGuest(m.From, link)
	g.adoptTerm(m.Term)
	g.Process()
	// This append makes the caller's boot durable here before the answer. A marker that
	// the caller left on another machine then meets a witness in every majority.
	g.host.AppendLog(g.shard, g.hardState, nil)
	end, tailLoss := g.describeLogEnd()
	response := wire.Message{
		Kind: wire.KindCompareResponse, To: m.From, Term: g.term, Commit: m.Commit, Index: end.index, LogTerm: end.term, Reject: g.leader != nil,
		RejectHint: uint64(tailLoss),
	}
	for _, membership := range g.listMemberships() {
		encoded, _ := membership.MarshalVT() // It never returns an error.
		response.Context = wire.AppendBytes(response.Context, encoded)
	}
	g.host.HoldResponse(g, response)
}

func (g *Group) recordAnswer(link Link, m *wire.Message) {
	c := g.activation.comparison
	if c == nil || m.Commit != c.nonce || m.Term < c.fenceTerm {
		return
	}
	var memberships []*nodev1.Membership
	for decoder := wire.NewDecoder(m.Context); decoder.Len() > 0 || memberships == nil; {
		membership := &nodev1.Membership{}
		if err := cmp.Or(membership.UnmarshalVT(decoder.ReadBytes()), decoder.Err()); err != nil {
			g.logger.Error("dropped a malformed comparison response", "shard", g.shard, "peer_node_id", link.GetNodeID(), "error", err)
			return
		}
		memberships = append(memberships, membership)
	}
	g.recordMemberships(memberships)
	c.answers[m.From] = answer{
		nodeID: link.GetNodeID(), term: m.Term, end: logEnd{m.LogTerm, m.Index}, isLeader: m.Reject, membershipVersion: memberships[0].Version,
		tailLoss: logstore.TailLoss(min(m.RejectHint, uint64(logstore.TailLossCertain))),
	}
	g.advanceComparison()
}

// describeMissingAnswers returns which answers are missing, or "" if none is overdue.
func (g *Group) describeMissingAnswers() string {
	c := g.activation.comparison
	if c == nil || c.ticks < retryTicks || g.leaderID != 0 {
		return ""
	}
	if g.hasLostOnlyCopy() {
		return "the log has lost synced frames, which may have had acknowledged writes, and the shard has no other voter"
	}
	for _, membership := range c.memberships {
		if silent, missingCount := g.countAnswers(membership); missingCount > 0 {
			var nodeIDs []uint32
			for _, voter := range silent {
				if !voter.IsPlaceholder() {
					nodeIDs = append(nodeIDs, voter.NodeId)
				}
			}
			slices.Sort(nodeIDs)
			return fmt.Sprintf("the disk may be old: its comparison needs %d more of the other voters, and nodes %v have not answered%s",
				missingCount, nodeIDs, describeNonWitnesses(g.listNonWitnesses(membership, len(silent) == 0)))
		}
	}
	return ""
}

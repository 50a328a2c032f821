package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// trustedTermGap exceeds the terms that a rollback can have lost. A second history
// then has terms of its own, by which detectDivergence recognizes it.
const trustedTermGap = 1 << 20

// epochTermOffsetCount bounds the random first term within an epoch, which becomes the history number. It separates the histories of
// two TrustDisk calls whose wall clocks show one second. AppendTermStart takes a gap of trustedTermGap/2 for another such call.
const epochTermOffsetCount = trustedTermGap / 4

// activation decides when a replica may take part in Raft. Its disk may have been
// rolled back, so it needs evidence: the host's marker, or a comparison with other voters.
type activation struct {
	// isCurrent is set if the log and the hard state lack nothing that this
	// replica has ever acknowledged or voted for.
	isCurrent bool
	// After a comparison, a log that has reached floor lacks nothing. The replica
	// votes for no shorter one, its own included. A confirmed marker ends a comparison without a floor.
	hasCompared bool
	floor       logEnd
	floorNodeID uint32
	// leaderlessTicks counts since the later of the last leader and the last comparison. hasLowestFloor describes that comparison.
	leaderlessTicks int
	hasLowestFloor  bool
	// comparison is not nil while answers are missing.
	comparison *comparison
	// tailLoss is the log's at the replica's start.
	tailLoss logstore.TailLoss
	// unverifiedNodeIDs are the voters' nodes without a handshake, while the replica needs more
	// handshakes. handshakeTicks counts in that state, once isContacted says that an active voter has written.
	unverifiedNodeIDs []uint32
	handshakeTicks    int
	isContacted       bool
	// laterMembership is nil or the result of acceptAbsence.
	laterMembership *nodev1.Membership
}

// AssumeCurrent gives the replica the host's evidence that its disk is current.
func (g *Group) AssumeCurrent() { g.activation.isCurrent, g.activation.comparison = true, nil }

// AcceptNewLearner exempts a learner from the comparison. The host must know that this
// replica ID has run in no other process, so that it has lost no acknowledgement and no vote.
func (g *Group) AcceptNewLearner() {
	if !g.isVoter() {
		g.acceptDisk()
	}
}

// GetFirstBoot returns a boot of the store that began before this replica's ID existed, if the membership names one.
// No earlier process has run the replica. See journal/cut-link-blocks-rebuild.md.
func (g *Group) GetFirstBoot() (boot logstore.Position, found bool) {
	for _, listed := range g.membership.Members {
		if listed.ReplicaId == g.id && listed.FirstBoot != nil {
			return logstore.Position{BootNumber: listed.FirstBoot.BootNumber, BootID: listed.FirstBoot.BootId}, true
		}
	}
	return logstore.Position{}, false
}

// InheritEvidence continues the activation of the same replica from before a snapshot. One that has completed
// it stays active: another comparison would make it miss the leader's heartbeat, while the leader's log moves on.
func (g *Group) InheritEvidence(previous *Group) {
	if !g.activation.isCurrent || previous.activation.hasCompared && previous.activation.isCurrent {
		g.activation = previous.activation
	}
}

// IsDiskCurrent reports whether the disk will be current once all appends so far are durable.
func (g *Group) IsDiskCurrent() bool {
	if a := &g.activation; !a.isCurrent && a.hasCompared && g.getLogEnd().compare(a.floor) >= 0 {
		g.AssumeCurrent()
	}
	return g.activation.isCurrent
}

// describeComparison returns which evidence the replica lacks, or "" if none is overdue.
func (g *Group) describeComparison() string {
	if len(g.activation.unverifiedNodeIDs) > 0 {
		return g.describeHandshakeWait()
	}
	return cmp.Or(g.describeMissingAnswers(), g.describeFloorWait())
}

// describeHandshakeWait reports a marker without the handshakes of a majority. The local
// membership may have voters that were removed, so the shard may have a live majority.
func (g *Group) describeHandshakeWait() string {
	a := &g.activation
	if a.handshakeTicks < stableTicks {
		return ""
	}
	return fmt.Sprintf("the disk may be old: it needs handshakes with a majority of its membership version %d, which may be outdated, and nodes %v have not answered",
		g.membership.Version, slices.Sorted(slices.Values(a.unverifiedNodeIDs)))
}

// TrustDisk ends an overdue wait with the evidence that the replica has, at an operator's risk.
// Unless epochTime is zero, the shard continues in a new epoch.
func (g *Group) TrustDisk(epochTime time.Time) (wasWaiting bool) {
	if g.describeComparison() == "" {
		return false
	}
	a, term := &g.activation, g.hardState.Term
	if !epochTime.IsZero() {
		term = format.ChooseNextEpoch(max(term, g.term), epochTime) + g.host.GetRandom()%epochTermOffsetCount
	} else if !a.hasCompared {
		term += trustedTermGap
	}
	if !a.hasCompared {
		g.storeInactiveVote(term, g.id)
	} else {
		g.adoptTerm(term)
	}
	if a.unverifiedNodeIDs = nil; a.comparison != nil {
		g.finishComparison()
	} else {
		g.acceptDisk()
	}
	return true
}

// acceptDisk ends the wait for evidence without a floor.
func (g *Group) acceptDisk() {
	g.activation.hasCompared, g.activation.unverifiedNodeIDs = true, nil
	g.AssumeCurrent()
}

// CanActivate starts or advances the comparison of an inactive replica.
func (g *Group) CanActivate() bool {
	a := &g.activation
	a.unverifiedNodeIDs = nil
	switch {
	case g.hasDiverged():
		return false
	case a.hasCompared:
		return true
	case a.isCurrent:
		if hasHandshakes, unverifiedNodeIDs := g.countHandshakes(g.membership); !hasHandshakes {
			a.unverifiedNodeIDs = unverifiedNodeIDs
		}
	}
	if a.comparison == nil {
		g.startComparison(0)
	}
	g.advanceComparison()
	return a.hasCompared
}

// mayVoteFor reports whether a candidate's log has all that this replica may have acknowledged.
func (g *Group) mayVoteFor(candidate logEnd) bool {
	return g.IsDiskCurrent() || candidate.compare(g.activation.floor) >= 0
}

// handleActivationMessage handles the kinds that also an inactive replica takes.
func (g *Group) handleActivationMessage(link Link, m *wire.Message) {
	switch m.Kind {
	case wire.KindCompare:
		g.answerComparison(link, m)
	case wire.KindCompareResponse:
		g.recordAnswer(link, m)
	case wire.KindDiverged:
		if m.Reject {
			g.declareDivergence(m.Term)
		} else {
			g.recordDivergence(m.From)
		}
	default:
		g.activation.isContacted = g.activation.isContacted || m.Kind == kindPreVote || IsFromLeader(m.Kind)
		// The voters that this replica knows may have been replaced, also since the sender's answer.
		if c := g.activation.comparison; c != nil && (IsFromLeader(m.Kind) || c.lacksCurrentAnswer(m)) {
			g.requestAnswer(&nodev1.Member{ReplicaId: m.From, NodeId: link.GetNodeID(), StoreId: link.GetLiveStoreID()})
		}
	}
}

// reviseEvidence runs when a connection changes. The other node may be gone for
// good, and with it the only log that reaches the floor.
func (g *Group) reviseEvidence(nodeID uint32) {
	a := &g.activation
	if a.comparison != nil {
		maps.DeleteFunc(a.comparison.answers, func(_ uint64, received answer) bool { return received.nodeID == nodeID })
		a.comparison.askedIDs = nil
	} else if a.hasCompared && !g.IsDiskCurrent() && g.findMemberOnNode(nodeID) != nil {
		g.startComparison(0)
	}
}

func (g *Group) tickActivation() {
	g.tickDivergence()
	if a := &g.activation; len(a.unverifiedNodeIDs) > 0 && a.isContacted {
		a.handshakeTicks++
	}
	// A leader brings the log up to the floor, which ends the comparison.
	switch a := &g.activation; {
	case g.IsDiskCurrent() && a.comparison == nil || g.leaderID != 0:
		a.leaderlessTicks = 0
	case a.comparison != nil:
		g.tickComparison()
	case a.hasCompared && g.active:
		g.tickFloor()
	}
}

// canConfirmMarker reports whether one of the answers is from a witness of any comparison that another process of
// this replica has ended. That may have counted any membership since the local one, so each needs
// the answers of a majority, unless an absence covers it. See journal/outdated-marker.md.
func (g *Group) canConfirmMarker() bool {
	a := &g.activation
	// A repair can give an old log a later membership.
	if !a.isCurrent || hasUnknownBoot(findAbsence(g.membership, g.id), g.host.ContainsPosition) {
		return false
	}
	// The first boot has made no comparison, so the voters need not be its witnesses.
	if boot, found := g.GetFirstBoot(); found && !g.host.ContainsPosition(boot) {
		return false
	}
	lacksMajority := func(membership *nodev1.Membership) bool {
		isMajority, _ := g.countHandshakes(membership)
		return !isMajority
	}
	// The answers do not have the memberships between first and the newest applied one.
	coversVersionsSince := func(first *nodev1.Membership) bool {
		return first != nil && a.comparison.memberships[0].Version <= first.Version+1 && !lacksMajority(first)
	}
	return (coversVersionsSince(g.membership) || coversVersionsSince(a.laterMembership)) && !slices.ContainsFunc(a.comparison.memberships, lacksMajority)
}

// hasAnswerFromNode implies a handshake with the node.
func (g *Group) hasAnswerFromNode(nodeID uint32) bool {
	if c := g.activation.comparison; c != nil {
		for _, received := range c.answers {
			if received.nodeID == nodeID {
				return true
			}
		}
	}
	return false
}

// countHandshakes reports whether this replica and the voters that have answered are a majority of a membership. Only
// a voter's own store can have seen an earlier process, so another store on its node does not count.
func (g *Group) countHandshakes(membership *nodev1.Membership) (isMajority bool, unverifiedNodeIDs []uint32) {
	balance := 0
	for _, voter := range membership.Members {
		switch {
		case voter.Learner:
		case voter.ReplicaId == g.id:
			balance++
		case voter.IsPlaceholder():
			balance--
		case g.host.GetLink(voter.NodeId).GetLiveStoreID() == voter.StoreId && g.hasAnswerFromNode(voter.NodeId):
			balance++
		default:
			balance, unverifiedNodeIDs = balance-1, append(unverifiedNodeIDs, voter.NodeId)
		}
	}
	return balance > 0, unverifiedNodeIDs
}

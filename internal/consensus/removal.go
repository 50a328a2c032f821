package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A marker needs handshakes with a majority, because one of those voters has seen any start of the replica on another
// machine. The removal of a voter can remove the only such witness. So the leader collects the boots that the remaining
// voters have seen, and logs them. A replica that has missed the removal, and whose log contains those boots, has the
// same evidence as one that has applied it. See journal/missed-removal.md.

// maxRemovalCount bounds Membership.Removals. It suffices for any change of the replica count.
const maxRemovalCount = 8

// sightingPoll is a leader's collection of sightings after a removal.
type sightingPoll struct {
	ticks int
	// reports is indexed by the replica ID of the sender.
	reports map[uint64][]*nodev1.Sighting
}

// recordRemoval adds the removal that results in next, without its evidence.
func recordRemoval(next *nodev1.Membership, replicaID uint64) {
	next.Removals = append(next.Removals[max(len(next.Removals)-maxRemovalCount+1, 0):], &nodev1.VoterRemoval{Version: next.Version, ReplicaId: replicaID})
}

func lacksEvidence(removal *nodev1.VoterRemoval) bool { return len(removal.ReporterIds) == 0 }

func (g *Group) needsSightingPoll() bool {
	return slices.ContainsFunc(g.membership.Removals, lacksEvidence)
}

// startSightingPoll continues a membership change whose commit a majority has stored.
func (g *Group) startSightingPoll() {
	g.leader.poll = &sightingPoll{reports: map[uint64][]*nodev1.Sighting{}}
	g.requestSightings()
}

// requestSightings asks only voters that have durably stored the removal. Each of their later answers to a comparison names it.
func (g *Group) requestSightings() {
	l := g.leader
	for index := range g.members {
		switch voter := &g.members[index]; {
		case voter.isLearner || !voter.isLive() || voter.Match < l.changeEndIndex || l.poll.hasReport(voter):
		case voter.link == nil:
			l.poll.reports[g.id] = g.listSightings()
		default:
			g.sendMessage(voter.link, wire.Message{Kind: wire.KindSightings, To: voter.id, Term: g.term, Index: g.membership.Version})
		}
	}
	g.advanceSightingPoll()
}

func (p *sightingPoll) hasReport(voter *member) bool {
	_, found := p.reports[voter.id]
	return found
}

func (g *Group) listSightings() (sightings []*nodev1.Sighting) {
	for index := range g.members {
		if other := &g.members[index]; other.link != nil && !other.isLearner {
			if position, found := other.link.FindSighting(other.storeID); found {
				sightings = append(sightings, &nodev1.Sighting{ReplicaId: other.id, BootNumber: position.BootNumber, BootId: position.BootID})
			}
		}
	}
	return sightings
}

// reportSightings answers only for the leader's membership, so that the report omits none of its voters.
func (g *Group) reportSightings(link Link, m *wire.Message) {
	if g.ApplyCommitted(); g.membership.Version == m.Index {
		encoded, _ := (&nodev1.VoterRemoval{Sightings: g.listSightings()}).MarshalVT() // It never returns an error.
		g.sendMessage(link, wire.Message{Kind: wire.KindSightingsResponse, To: m.From, Term: m.Term, Index: m.Index, Context: encoded})
	}
}

func (g *Group) recordSightings(sender *member, m *wire.Message) {
	if report := new(nodev1.VoterRemoval); g.leader.poll != nil && m.Index == g.membership.Version && report.UnmarshalVT(m.Context) == nil {
		g.leader.poll.reports[sender.id] = report.Sightings
		g.advanceSightingPoll()
	}
}

// tickSightingPoll ends a poll without a result if it would delay a transfer, or if too few voters report, as
// those of earlier releases do not. The next change or leader repeats it.
func (g *Group) tickSightingPoll() (busy bool) {
	l := g.leader
	if l.poll == nil {
		return false
	}
	l.poll.ticks++
	if g.requestSightings(); l.poll != nil && (l.poll.ticks >= stableTicks || l.transfer.nodeID != 0) {
		l.poll = nil
		g.endChange()
	}
	return true
}

// advanceSightingPoll proposes the evidence once a majority has reported, and every other live voter has had the time to.
func (g *Group) advanceSightingPoll() {
	poll := g.leader.poll
	isAwaited := func(voter member) bool { return !voter.isLearner && voter.isLive() && !poll.hasReport(&voter) }
	if !hasMajority(g.members, poll.hasReport) || (poll.ticks < retryTicks && slices.ContainsFunc(g.members, isAwaited)) {
		return
	}
	reporterIDs := slices.Sorted(maps.Keys(poll.reports))
	var sightings []*nodev1.Sighting
	for _, reporterID := range reporterIDs {
		for _, seen := range poll.reports[reporterID] {
			// A reporter has stored the removal. A log that lacks it is old.
			if !slices.Contains(reporterIDs, seen.ReplicaId) && !slices.ContainsFunc(sightings, seen.EqualVT) {
				sightings = append(sightings, seen)
			}
		}
	}
	next := g.membership.CloneVT()
	if len(sightings) == 0 {
		next.Removals = nil
	}
	for _, removal := range next.Removals {
		if lacksEvidence(removal) {
			removal.ReporterIds, removal.Sightings = reporterIDs, sightings
		}
	}
	g.leader.poll = nil
	g.appendEvidence(next)
}

// appendEvidence proposes a membership with the same version and members. Raft ignores a change without a node ID.
func (g *Group) appendEvidence(next *nodev1.Membership) {
	// Neither message can fail to encode.
	context, _ := next.MarshalVT()
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: context})
	g.appendEntry(raftpb.EntryConfChange, data)
}

// announceRemovals sends the evidence to the live voters that it concerns, which may be waiting for it. The
// evidence of an uncommitted entry is as true as that of an applied one.
func (g *Group) announceRemovals() {
	if len(g.membership.Removals) == 0 {
		return
	}
	memberships := g.listMemberships()
	latest := &nodev1.Membership{Removals: memberships[len(memberships)-1].Removals}
	for index := range g.members {
		voter := &g.members[index]
		concernsVoter := func(removal *nodev1.VoterRemoval) bool { return len(selectSightings(removal, voter.id)) > 0 }
		if voter.link != nil && voter.isLive() && slices.ContainsFunc(latest.Removals, concernsVoter) {
			encoded, _ := latest.MarshalVT() // It never returns an error.
			g.sendMessage(voter.link, wire.Message{Kind: wire.KindRemovals, To: voter.id, Context: encoded})
		}
	}
}

func selectSightings(removal *nodev1.VoterRemoval, replicaID uint64) []*nodev1.Sighting {
	return slices.DeleteFunc(slices.Clone(removal.Sightings), func(seen *nodev1.Sighting) bool { return seen.ReplicaId != replicaID })
}

// acceptRemovals takes the removals that directly follow the membership of a replica with a marker, as far as they
// show that no other process of it has ended a comparison with the earlier voters.
func (g *Group) acceptRemovals(m *wire.Message) {
	a, announced := &g.activation, &nodev1.Membership{}
	if !a.isCurrent || announced.UnmarshalVT(m.Context) != nil {
		return
	}
	isUnknownBoot := func(seen *nodev1.Sighting) bool {
		return !g.host.ContainsPosition(logstore.Position{BootNumber: seen.BootNumber, BootID: seen.BootId})
	}
	for _, removal := range announced.Removals {
		isNext := removal.Version == max(g.membership.Version, a.removalVersion)+1
		hasWitness := hasMajority(g.listRemainingMembers(), func(voter *member) bool {
			return voter.link == nil || slices.Contains(removal.ReporterIds, voter.id)
		})
		if sightings := selectSightings(removal, g.id); isNext && hasWitness && len(sightings) > 0 && !slices.ContainsFunc(sightings, isUnknownBoot) {
			a.removalVersion, a.removedIDs = removal.Version, append(a.removedIDs, removal.ReplicaId)
		}
	}
}

// listRemainingMembers omits the voters whose removals acceptRemovals has taken.
func (g *Group) listRemainingMembers() []member {
	if len(g.activation.removedIDs) == 0 {
		return g.members
	}
	return slices.DeleteFunc(slices.Clone(g.members), func(m member) bool { return slices.Contains(g.activation.removedIDs, m.id) })
}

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
// machine. A membership change can replace that witness. So after each change the leader collects the boots that a majority
// has seen of the absent members, and logs them. A replica that has missed changes, and whose log contains those boots,
// has the same evidence as one that has applied them. See journal/missed-removal.md.

// maxAbsenceSightingCount bounds the sightings that an absence keeps from earlier changes.
const maxAbsenceSightingCount = 16

// sightingPoll is a leader's collection of sightings after a change.
type sightingPoll struct {
	ticks int
	// reports is indexed by the replica ID of the sender.
	reports map[uint64][]*nodev1.Sighting
}

func (p *sightingPoll) hasReport(voter *member) bool {
	_, found := p.reports[voter.id]
	return found
}

// startSightingPoll continues a membership change whose commit a majority has stored.
func (g *Group) startSightingPoll() {
	g.leader.poll = &sightingPoll{reports: map[uint64][]*nodev1.Sighting{}}
	g.requestSightings()
}

func (g *Group) hasStoredChange(m *member) bool { return m.Match >= g.leader.changeEndIndex }

// requestSightings asks only voters that have durably stored the change. Each of their later answers to a comparison names it.
func (g *Group) requestSightings() {
	poll := g.leader.poll
	for index := range g.members {
		switch voter := &g.members[index]; {
		case voter.isLearner || !voter.isLive() || !g.hasStoredChange(voter) || poll.hasReport(voter):
		case voter.link == nil:
			poll.reports[g.id] = g.listSightings()
		default:
			g.sendMessage(voter.link, wire.Message{Kind: wire.KindSightings, To: voter.id, Term: g.term, Index: g.membership.Version})
		}
	}
	g.advanceSightingPoll()
}

func (g *Group) listSightings() (sightings []*nodev1.Sighting) {
	for index := range g.members {
		if other := &g.members[index]; other.link != nil {
			if position, found := other.link.FindSighting(other.storeID); found {
				sightings = append(sightings, &nodev1.Sighting{ReplicaId: other.id, BootNumber: position.BootNumber, BootId: position.BootID})
			}
		}
	}
	return sightings
}

// reportSightings answers only for the leader's membership, so that the report omits none of its members.
func (g *Group) reportSightings(link Link, m *wire.Message) {
	if g.ApplyCommitted(); g.membership.Version == m.Index {
		encoded, _ := (&nodev1.Absence{Sightings: g.listSightings()}).MarshalVT() // It never returns an error.
		g.sendMessage(link, wire.Message{Kind: wire.KindSightingsResponse, To: m.From, Term: m.Term, Index: m.Index, Context: encoded})
	}
}

func (g *Group) recordSightings(sender *member, m *wire.Message) {
	if report := new(nodev1.Absence); g.leader.poll != nil && m.Index == g.membership.Version && report.UnmarshalVT(m.Context) == nil {
		g.leader.poll.reports[sender.id] = report.Sightings
		g.advanceSightingPoll()
	}
}

// tickSightingPoll ends a poll without a result if too few voters report. The next leader repeats it.
func (g *Group) tickSightingPoll() (busy bool) {
	l := g.leader
	if l.poll == nil {
		return false
	}
	l.poll.ticks++
	if g.requestSightings(); l.poll != nil && l.poll.ticks >= stableTicks {
		l.poll = nil
		g.endChange()
	}
	return true
}

// advanceSightingPoll proposes the absences once a majority has reported. The entry keeps the version and the
// members, and Raft ignores a change without a node ID.
func (g *Group) advanceSightingPoll() {
	if !hasMajority(g.members, g.leader.poll.hasReport) {
		return
	}
	next := g.membership.CloneVT()
	next.NeedsPoll, next.PolledVersion, next.Absences = false, next.Version, nil
	for index := range g.members {
		// A reporter has no sighting of itself, so it must get no absence.
		if other := &g.members[index]; other.nodeID != nodev1.PlaceholderNodeID && !g.hasStoredChange(other) && !g.leader.poll.hasReport(other) {
			next.Absences = append(next.Absences, g.buildAbsence(other.id))
		}
	}
	// Neither message can fail to encode.
	context, _ := next.MarshalVT()
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: context})
	g.leader.poll = nil
	g.appendEntry(raftpb.EntryConfChange, data)
}

// buildAbsence continues the absence of a replica only if the previous change had its poll too.
func (g *Group) buildAbsence(replicaID uint64) *nodev1.Absence {
	previousVersion, reports := g.membership.Version-1, g.leader.poll.reports
	absence := &nodev1.Absence{ReplicaId: replicaID, FirstVersion: previousVersion}
	if earlier := findAbsence(g.membership, replicaID); earlier != nil && g.membership.PolledVersion == previousVersion && len(earlier.Sightings) <= maxAbsenceSightingCount {
		absence = earlier.CloneVT()
	}
	for _, reporterID := range slices.Sorted(maps.Keys(reports)) {
		for _, seen := range reports[reporterID] {
			if seen.ReplicaId == replicaID && !slices.ContainsFunc(absence.Sightings, seen.EqualVT) {
				absence.Sightings = append(absence.Sightings, seen)
			}
		}
	}
	return absence
}

func findAbsence(membership *nodev1.Membership, replicaID uint64) *nodev1.Absence {
	for _, absence := range membership.Absences {
		if absence.ReplicaId == replicaID {
			return absence
		}
	}
	return nil
}

// acceptAbsence lets a replica count its handshakes in a later membership, if that shows that no other process of it has ended
// a comparison with earlier voters. A poll follows the commit, so the entry with its result need not be committed.
func (g *Group) acceptAbsence(later *nodev1.Membership) {
	a := &g.activation
	if a.isCurrent && later.Version > max(g.membership.Version, a.laterMembership.GetVersion()) &&
		GetFirstCoveredVersion(later, g.id, g.host.ContainsPosition) <= g.membership.Version {
		a.laterMembership = later
	}
}

// GetFirstCoveredVersion returns the lowest version with which a replica may count its handshakes in membership. That is
// the first one of its absence if containsPosition holds for each boot in that, and otherwise the membership's own.
func GetFirstCoveredVersion(membership *nodev1.Membership, replicaID uint64, containsPosition func(logstore.Position) bool) uint64 {
	if absence := findAbsence(membership, replicaID); absence != nil && membership.PolledVersion == membership.Version && !hasUnknownBoot(absence, containsPosition) {
		return absence.FirstVersion
	}
	return membership.Version
}

// GetPreviousVersion returns the membership version before an entry with a change or a poll's result, or 0 if that is malformed.
func GetPreviousVersion(entry *raftpb.Entry) uint64 {
	switch _, membership, err := DecodeMembershipChange(entry.Data); {
	case err != nil:
		return 0
	case membership.PolledVersion == membership.Version:
		return membership.Version
	default:
		return membership.Version - 1
	}
}

// hasUnknownBoot reports whether an absence, which may be nil, names a boot that its replica's log lacks.
func hasUnknownBoot(absence *nodev1.Absence, containsPosition func(logstore.Position) bool) bool {
	return slices.ContainsFunc(absence.GetSightings(), func(seen *nodev1.Sighting) bool {
		return !containsPosition(logstore.Position{BootNumber: seen.BootNumber, BootID: seen.BootId})
	})
}

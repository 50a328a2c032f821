package consensus

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A marker needs handshakes with a majority, because one of those voters has seen any start of the replica on another
// machine. A membership change can replace that witness. So after each change the leader collects the boots that a majority
// has seen of the absent members, and logs them. A replica that has missed changes, and whose log contains those boots,
// has the same evidence as one that has applied them. See journal/missed-removal.md.

const (
	// maxAbsenceSightingCount bounds the sightings that an absence keeps from earlier changes.
	maxAbsenceSightingCount = 16
	// pendingPollFormatVersion is the first format version whose voters answer a poll of a pending change.
	pendingPollFormatVersion = 6
)

// sightingPoll is a leader's collection of sightings. One follows the commit of each change. If the number
// of voters changes, another precedes that commit. See journal/poll-before-commit.md.
//
// Invariant: if a process has ended a comparison that counted the previous membership but not the polled one, a report names
// its boot or a later one of its log. A voter reports only once it has stored the change, so all its later answers list that,
// and each such comparison has an answer of a reporter.
type sightingPoll struct {
	ticks int
	// pending is the membership whose commit waits for this poll, or nil. The reporters are then a majority of the previous one.
	pending *nodev1.Membership
	// reports is indexed by the replica ID of the sender. askedIDs got a request in this tick.
	reports  map[uint64][]*nodev1.Sighting
	askedIDs []uint64
}

// commitHold keeps the entries from firstIndex on uncommitted until a majority has stored resultIndex. A replica that
// applies the change therefore finds the poll's result in every majority. The zero value holds nothing.
type commitHold struct {
	firstIndex, resultIndex uint64
	ticks                   int
}

// limitCommit returns the index that may be committed if a majority has stored storedIndex.
func (h commitHold) limitCommit(storedIndex uint64) uint64 {
	if storedIndex < h.resultIndex {
		return min(storedIndex, h.firstIndex-1)
	}
	return storedIndex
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

// startPendingPoll holds the commit of the last entry, which is of this term, if the log has an unpolled change of the voter count.
func (g *Group) startPendingPoll() {
	memberships := g.listMemberships()
	pending := memberships[len(memberships)-1]
	// An only voter's comparison has no witness. An epoch renumbers the membership, which the result would undo.
	if g.host.GetFormatVersion() < pendingPollFormatVersion || !g.hasOtherVoter(g.membership) || format.BeginsEpoch(g.appliedTerm, g.term) {
		return
	}
	changesVoterCount := len(buildConfState(pending).Voters) != len(buildConfState(g.membership).Voters)
	if changesVoterCount && pending.Version == g.membership.Version+1 && pending.PolledVersion != pending.Version {
		g.leader.poll = &sightingPoll{pending: pending, reports: map[uint64][]*nodev1.Sighting{}}
		g.leader.hold = commitHold{firstIndex: g.log.lastIndex, resultIndex: math.MaxUint64}
	}
}

// getHeldIndex returns the first index whose commit waits for the current poll, or 0.
func (l *leadership) getHeldIndex() uint64 {
	if l.poll == nil || l.poll.pending == nil {
		return 0
	}
	return l.hold.firstIndex
}

func (g *Group) hasStoredChange(m *member) bool {
	return m.Match >= max(g.leader.changeEndIndex, g.leader.getHeldIndex())
}

// requestSightings asks only voters that have durably stored the change. Each of their later answers to a comparison names it.
func (g *Group) requestSightings() {
	poll := g.leader.poll
	for index := range g.members {
		switch voter := &g.members[index]; {
		case voter.isLearner || !voter.isLive() || !g.hasStoredChange(voter) || poll.hasReport(voter):
		case voter.link == nil:
			poll.reports[g.id] = g.listSightings()
		case !slices.Contains(poll.askedIDs, voter.id):
			poll.askedIDs = append(poll.askedIDs, voter.id)
			g.sendMessage(voter.link, wire.Message{Kind: wire.KindSightings, To: voter.id, Term: g.term, Index: g.membership.Version, Commit: g.leader.getHeldIndex()})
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
// An earlier leader may have committed a pending change, which adds no member.
func (g *Group) reportSightings(link Link, m *wire.Message) {
	if g.ApplyCommitted(); g.membership.Version == m.Index || m.Commit != 0 && g.membership.Version == m.Index+1 {
		encoded, _ := (&nodev1.Absence{Sightings: g.listSightings()}).MarshalVT() // It never returns an error.
		g.sendMessage(link, wire.Message{Kind: wire.KindSightingsResponse, To: m.From, Term: m.Term, Index: m.Index, Commit: m.Commit, Context: encoded})
	}
}

func (g *Group) recordSightings(sender *member, m *wire.Message) {
	isForPoll := g.leader.poll != nil && m.Index == g.membership.Version && m.Commit == g.leader.getHeldIndex()
	if report := new(nodev1.Absence); isForPoll && report.UnmarshalVT(m.Context) == nil {
		g.leader.poll.reports[sender.id] = report.Sightings
		g.advanceSightingPoll()
	}
}

// tickCommitHold releases a commit if too few voters report, or store the result, which a full one refuses.
func (g *Group) tickCommitHold() (busy bool) {
	l := g.leader
	if g.hardState.Commit >= l.hold.resultIndex {
		return false
	}
	if l.hold.ticks++; l.hold.ticks >= stableTicks {
		l.poll, l.hold, l.mayCommit = nil, commitHold{}, true
	}
	return true
}

// tickSightingPoll ends a poll without a result if too few voters report. The next leader repeats it.
func (g *Group) tickSightingPoll() (busy bool) {
	l := g.leader
	if busy = g.tickCommitHold(); l.poll == nil {
		return busy
	}
	l.poll.ticks, l.poll.askedIDs = l.poll.ticks+1, nil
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
	poll := g.leader.poll
	isPending, polled := poll.pending != nil, cmp.Or(poll.pending, g.membership)
	next := polled.CloneVT()
	next.NeedsPoll, next.PolledVersion, next.Absences = isPending, next.Version, nil
	for index := range g.members {
		// A reporter has no sighting of itself, so it must get no absence, unless the reporters are a majority of the previous membership.
		other := &g.members[index]
		if other.nodeID != nodev1.PlaceholderNodeID && (isPending || !g.hasStoredChange(other) && !poll.hasReport(other)) {
			next.Absences = append(next.Absences, poll.buildAbsence(polled, other.id))
		}
	}
	// Neither message can fail to encode.
	context, _ := next.MarshalVT()
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: context})
	g.leader.poll = nil
	if g.appendEntry(raftpb.EntryConfChange, data); isPending {
		g.leader.hold.resultIndex = g.log.lastIndex
	}
}

// buildAbsence continues the absence of a replica only if the previous change had its poll too, or if it is from this change's first poll.
func (p *sightingPoll) buildAbsence(polled *nodev1.Membership, replicaID uint64) *nodev1.Absence {
	previousVersion, reports := polled.Version-1, p.reports
	absence := &nodev1.Absence{ReplicaId: replicaID, FirstVersion: previousVersion}
	if earlier := findAbsence(polled, replicaID); earlier != nil && polled.PolledVersion >= previousVersion && len(earlier.Sightings) <= maxAbsenceSightingCount {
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
// a comparison with earlier voters. A majority has stored the change in the polling leader's term, so the entry with the result need not be committed.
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

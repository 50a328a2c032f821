package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A snapshot replaces the entries by which an append would reveal a divergence. So the applied state
// lists the first entries of some terms. Any subset of them is valid, so replicas need not agree on it.

// maxTermStartCount bounds AppliedState.TermStarts.
const maxTermStartCount = 16

// maxEarlierHistoryCount bounds Membership.EarlierHistoryNumbers. An omitted history counts as incomparable, which is safe.
const maxEarlierHistoryCount = 16

// AppendTermStart returns starts with the first entry of a later term, and does not modify starts. At the bound it
// drops the oldest one that does not follow TrustDisk, because a replica with the other history may return at any time.
func AppendTermStart(starts []*nodev1.TermStart, index, term uint64) []*nodev1.TermStart {
	starts = append(slices.Clip(starts), &nodev1.TermStart{Index: index, Term: term})
	if len(starts) <= maxTermStartCount {
		return starts
	}
	previousTerm := uint64(0)
	dropped := max(0, slices.IndexFunc(starts[:maxTermStartCount], func(start *nodev1.TermStart) bool {
		gap := start.Term - previousTerm
		previousTerm = start.Term
		return gap < trustedTermGap/2
	}))
	return slices.Delete(starts, dropped, dropped+1)
}

// renumberHistory returns the membership from the first entry of an epoch on, which has term. It is later than each lost one,
// also of an epoch that membership precedes. The sum covers a clock that is behind.
func renumberHistory(membership *nodev1.Membership, term uint64) *nodev1.Membership {
	membership = membership.CloneVT()
	earlier := slices.Concat(membership.EarlierHistoryNumbers, []uint64{membership.HistoryNumber})
	membership.HistoryNumber, membership.EarlierHistoryNumbers = term, earlier[max(0, len(earlier)-maxEarlierHistoryCount):]
	membership.NextReplicaId = max(membership.NextReplicaId+format.ReplicaIDsPerSecond, format.GetEpochReplicaID(membership.Version, term))
	return membership
}

// RaiseTerm makes the replica a follower in term, if that is later than its own.
func (g *Group) RaiseTerm(term uint64) { g.adoptTerm(term) }

// AdvancePosition applies the next committed entry to the index, the terms and the membership of position.
func AdvancePosition(position *nodev1.AppliedState, entry *raftpb.Entry) (err error) {
	if entry.GetTerm() > position.Term {
		position.TermStarts = AppendTermStart(position.TermStarts, entry.GetIndex(), entry.GetTerm())
	}
	if format.BeginsEpoch(position.Term, entry.GetTerm()) {
		position.Membership = renumberHistory(position.Membership, entry.GetTerm())
	}
	if position.Index, position.Term = entry.GetIndex(), entry.GetTerm(); entry.GetType() != raftpb.EntryNormal {
		_, position.Membership, err = DecodeMembershipChange(entry.Data)
		if err == nil && len(position.MembershipStarts) > 0 {
			position.MembershipStarts = appendMembershipStart(position.MembershipStarts, position.Membership, position.Index)
		}
	}
	return err
}

// DetectSnapshotDivergence stops the replica, and returns true, if its committed entries contradict the history of a snapshot.
func (g *Group) DetectSnapshotDivergence(state *nodev1.AppliedState) bool {
	commitIndex := g.hardState.Commit
	if ContradictsHistory(state, commitIndex, g.log.getTerm(commitIndex)) {
		g.declareDivergence(state.Term)
	}
	return g.divergence.cause != ""
}

// ContradictsHistory reports whether state shows that its history has no entry with commitIndex and commitTerm.
func ContradictsHistory(state *nodev1.AppliedState, commitIndex, commitTerm uint64) bool {
	// Within one history, exactly the entries from a term's start on have at least that term.
	return slices.ContainsFunc(state.TermStarts, func(start *nodev1.TermStart) bool { return (commitIndex >= start.Index) != (commitTerm >= start.Term) })
}

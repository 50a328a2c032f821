package nodev1

import "slices"

// IsIncomparableWith reports whether trust-disks has begun both histories since the same recovery, and neither continues the
// other. Their order then comes only from wall clocks. Either membership may be nil.
func (x *Membership) IsIncomparableWith(other *Membership) bool {
	return len(x.GetEarlierHistoryNumbers()) > 0 && len(other.GetEarlierHistoryNumbers()) > 0 &&
		max(x.Version, other.Version)-min(x.Version, other.Version) < RecoveryGap/2 &&
		!x.continuesHistory(other.HistoryNumber) && !other.continuesHistory(x.HistoryNumber)
}

// OmitsTrustedHistory reports whether x follows a recovery that did not know the history of other, which trust-disks has begun
// on disks from before that recovery. other can then have the only copy of later writes. Either membership may be nil.
func (x *Membership) OmitsTrustedHistory(other *Membership) bool {
	return len(other.GetEarlierHistoryNumbers()) > 0 && x.GetVersion() > other.Version+RecoveryGap/2 &&
		!x.continuesHistory(other.HistoryNumber) && !slices.Contains(x.Origin.GetKnownHistoryNumbers(), other.HistoryNumber)
}

func (x *Membership) continuesHistory(historyNumber uint64) bool {
	return x.HistoryNumber == historyNumber || slices.Contains(x.EarlierHistoryNumbers, historyNumber)
}

// Covers reports whether membership precedes the end of the conflict, which may be nil. A later recovery also ends it.
func (x *HistoryConflict) Covers(membership *Membership) bool {
	return membership.GetHistoryNumber() < x.GetFirstTerm() || slices.Contains(x.GetHistoryNumbers(), membership.GetHistoryNumber())
}

// Keeps reports whether the operator has chosen the history of membership.
func (x *HistoryConflict) Keeps(membership *Membership) bool {
	return x.GetKeptHistoryNumber() != 0 && x.KeptHistoryNumber == membership.GetHistoryNumber()
}

// Abandons reports whether the operator has chosen another history over the one with historyNumber.
func (x *HistoryConflict) Abandons(historyNumber uint64) bool {
	return x.GetKeptHistoryNumber() != 0 && x.KeptHistoryNumber != historyNumber && slices.Contains(x.HistoryNumbers, historyNumber)
}

// Stops reports whether a replica with membership must not take part in Raft.
func (x *HistoryConflict) Stops(membership *Membership) bool {
	return x.Covers(membership) && x.KeptHistoryNumber == 0 || x.Abandons(membership.GetHistoryNumber())
}

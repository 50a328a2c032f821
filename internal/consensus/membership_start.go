package consensus

import (
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A replica with an unreadable state knows its commit index, but not its membership version. So the applied state, which
// its repair reads from a peer, lists from which indexes on some versions hold. See journal/repaired-voter-blocks-majority.md.

// membershipStartFormatVersion is the first format version with AppliedState.MembershipStarts.
const membershipStartFormatVersion = 6

// appendMembershipStart returns the starts of a state that has membership at index, and does not modify starts.
// It keeps the versions at which an absence of membership, or of its poll, can begin.
func appendMembershipStart(starts []*nodev1.MembershipStart, membership *nodev1.Membership, index uint64) []*nodev1.MembershipStart {
	next := &nodev1.MembershipStart{Index: index, Version: membership.GetVersion()}
	if len(starts) > 0 {
		switch last := starts[len(starts)-1]; next.Version {
		case last.Version:
			return starts
		case last.Version + 1:
			return append(slices.DeleteFunc(slices.Clone(starts), func(start *nodev1.MembershipStart) bool {
				return start != last && !slices.ContainsFunc(membership.Absences, func(absence *nodev1.Absence) bool { return absence.FirstVersion == start.Version })
			}), next)
		}
	}
	// After a recovery or a restore, the starts are those of another log.
	return []*nodev1.MembershipStart{next}
}

// GetMinMembershipVersion returns a version that the committed entries of state's log up to commitIndex have reached, or 0.
func GetMinMembershipVersion(state *nodev1.AppliedState, commitIndex uint64) (version uint64) {
	for _, start := range state.MembershipStarts {
		if start.Index <= commitIndex {
			version = start.Version
		}
	}
	return version
}

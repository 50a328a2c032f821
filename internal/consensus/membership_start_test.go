package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestMembershipStarts_KeepOnlyTheVersionsAtWhichAnAbsenceCanBegin(t *testing.T) {
	state := &nodev1.AppliedState{}
	for version := uint64(1); version <= 9; version++ {
		membership := &nodev1.Membership{Version: version, Absences: []*nodev1.Absence{{FirstVersion: 3}}}
		// The second entry is the result of a poll.
		for index := 10 * version; index < 10*version+2; index++ {
			state.MembershipStarts = appendMembershipStart(state.MembershipStarts, membership, index)
		}
	}
	require.Len(t, state.MembershipStarts, 3)
	for commitIndex, expectedVersion := range map[uint64]uint64{29: 0, 30: 3, 79: 3, 80: 8, 89: 8, 90: 9} {
		require.Equal(t, expectedVersion, GetMinMembershipVersion(state, commitIndex), "commit index %d", commitIndex)
	}
	for _, version := range []uint64{1, 1 << 40} {
		require.Len(t, appendMembershipStart(state.MembershipStarts, &nodev1.Membership{Version: version}, 1), 1, "version %d of another log", version)
	}
}

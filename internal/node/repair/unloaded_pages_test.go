package repair

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestUnloadedPage_MustBeOfTheHistoryThatTheTargetApplies(t *testing.T) {
	state := &nodev1.AppliedState{Index: 10, Term: 3, TermStarts: []*nodev1.TermStart{{Index: 8, Term: 3}}}
	unloaded := &attempt{unloadedLog: logstore.ShardLog{TruncatedIndex: 9, TruncatedTerm: 3, LastIndex: 14, HardState: logstore.HardState{Commit: 12}}}
	for _, test := range []struct {
		index, term                 uint64
		suitsRunning, suitsUnloaded bool
	}{
		{7, 2, true, true}, {10, 3, true, true}, {12, 3, false, true},
		{9, 2, false, false}, {10, 4, false, false}, {12, 4, false, false}, {13, 3, false, false},
	} {
		page := &nodev1.AppliedState{Index: test.index, Term: test.term}
		require.Equal(t, test.suitsRunning, new(attempt).canUseUnloadedPage(page, state), "%+v", test)
		require.Equal(t, test.suitsUnloaded, unloaded.canUseUnloadedPage(page, state), "%+v", test)
	}
}

func TestRewindLastFlush_RemovesOnlyTheGapsWhoseEntriesAreInTheLog(t *testing.T) {
	compacted, earlier := &nodev1.RepairPage_Gap{LastIndex: math.MaxUint64}, &nodev1.RepairPage_Gap{FirstIndex: 3, LastIndex: 4}
	page := &nodev1.RepairPage{State: &nodev1.AppliedState{Index: 9}, Gaps: []*nodev1.RepairPage_Gap{compacted, earlier, {FirstIndex: 5, LastIndex: 9}}}
	expected := &nodev1.RepairPage{State: &nodev1.AppliedState{Index: 4}, Gaps: []*nodev1.RepairPage_Gap{compacted, earlier}}
	require.True(t, expected.EqualVT(rewindLastFlush(page, 0)))
	require.True(t, expected.EqualVT(rewindLastFlush(page, 4)))
	require.Nil(t, rewindLastFlush(page, 5))
}

package consensus

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestAppendTermStart_KeepsTheTermAfterTrustDiskThroughManyElections(t *testing.T) {
	first := AppendTermStart(AppendTermStart(nil, 2, 2), 10, 3+trustedTermGap)
	starts := first
	for offset := range uint64(10 * maxTermStartCount) {
		starts = AppendTermStart(starts, 11+offset, 4+trustedTermGap+offset)
	}
	require.Len(t, starts, maxTermStartCount)
	require.Same(t, first[1], starts[0])
	require.EqualValues(t, 10+10*maxTermStartCount, starts[maxTermStartCount-1].Index)
	require.EqualValues(t, 2, first[0].Index)
}

func TestDetectSnapshotDivergence_ComparesTheLastCommittedEntryWithEachTermStart(t *testing.T) {
	for _, test := range []struct {
		indexOffset, termOffset uint64
		isExpected              bool
	}{{0, 0, false}, {1, 1, false}, {0, 1, true}, {1, 0, true}} {
		r := newLedGroupOfFive(t).hosts[2].replica
		index := r.hardState.Commit
		start := &nodev1.TermStart{Index: index + test.indexOffset, Term: r.log.getTerm(index) + test.termOffset}
		state := &nodev1.AppliedState{Index: start.Index + 100, Term: start.Term, TermStarts: []*nodev1.TermStart{start}}
		require.Equal(t, test.isExpected, r.DetectSnapshotDivergence(state), "%+v", test)
		require.Equal(t, !test.isExpected, r.IsActive())
	}
}

func TestRenumberHistory_OrdersEpochsAndRecoveriesByTime(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	getRecoveryVersion := func(recoveryTime time.Time) uint64 { return uint64(recoveryTime.Unix()) * format.VersionsPerSecond }
	for _, version := range []uint64{1, nodev1.RecoveryGap + 1, getRecoveryVersion(now.AddDate(-1, 0, 0))} {
		copied := &nodev1.Membership{Version: version, NextReplicaId: version + 5}
		lost := renumberHistory(copied, format.ChooseNextEpoch(0, now))
		lost = renumberHistory(lost, format.ChooseNextEpoch(0, now.Add(time.Minute)))
		lost.Version += 300
		lost.NextReplicaId += 100
		trusted := renumberHistory(copied, format.ChooseNextEpoch(0, now.Add(2*time.Minute)))
		require.True(t, trusted.IsLaterThan(lost), "version %d", version)
		require.Less(t, trusted.NextReplicaId, getRecoveryVersion(now.Add(3*time.Minute)))
		require.True(t, renumberHistory(trusted, format.ChooseNextEpoch(0, time.Time{})).IsLaterThan(trusted), "a clock that is behind")
	}
}

func TestTrustDisk_BeginsDifferentHistoriesInOneSecond(t *testing.T) {
	beginHistory := func(seed uint64) *nodev1.Membership {
		g := newLedGroupOfFive(t)
		require.NoError(t, removeMember(g.hosts[1].replica, 2))
		g.runUntilIdle(connectNodes(1, 2))
		r := g.rollBack(5, len(g.hosts[5].records))
		r.AssumeCurrent()
		require.False(t, g.runComparison(r, connectNodes(1, 2, 5)))
		g.random = rand.New(rand.NewPCG(seed, 0))
		require.True(t, r.TrustDisk(time.Unix(1_800_000_000, 0)))
		position := &nodev1.AppliedState{Index: 10, Term: 2, Membership: &nodev1.Membership{Version: 1, NextReplicaId: 6}}
		require.NoError(t, AdvancePosition(position, &raftpb.Entry{Index: new(uint64(11)), Term: new(r.hardState.Term + 1)}))
		return position.Membership
	}
	require.True(t, beginHistory(1).IsIncomparableWith(beginHistory(2)))
}

package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The later recovery copies a replica that lacks more writes than microseconds have passed.
func TestComputeRecoveredCounter_ExceedsTheVersionsAfterAnEarlierRecovery(t *testing.T) {
	const missingWriteCount = 1 << 32
	firstTime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	// The last counter follows an import, and exceeds the time.
	for _, lastVersion := range []uint64{0, VersionGap, 1 << 62} {
		first := computeRecoveredCounter(lastVersion+missingWriteCount, firstTime, 1)
		require.Greater(t, first, lastVersion+missingWriteCount+VersionGap)
		require.GreaterOrEqual(t, computeRecoveredCounter(lastVersion, firstTime.Add(time.Second), 1), first+1_000_000)
	}
}

func TestRaiseVersion_SeparatesSimultaneousRecoveriesOnDifferentNodes(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	topology := &nodev1.Topology{Nodes: []*nodev1.NodeDescriptor{{Id: 1}, {Id: 2}}}
	getSlot := func(survivorID uint32) uint64 {
		statuses := map[uint32]*nodev1.NodeStatus{survivorID: {State: nodev1.NodeStatus_STATE_ACTIVE}}
		return newRecoverySurvey(&cluster.Survey{Topology: topology, Statuses: statuses}).getVersionSlot()
	}
	first, second := getSlot(1), getSlot(2)
	// The last version follows a recovery whose clock was ahead.
	for _, known := range []uint64{1, raiseVersion(1, now, second), raiseVersion(1, now.AddDate(1000, 0, 0), second)} {
		require.GreaterOrEqual(t, raiseVersion(known, now, first), known+planner.RecoveryGap)
		require.True(t, planner.IsSuperseded(raiseVersion(known, now, first), raiseVersion(known, now, second)))
	}
	require.True(t, planner.IsSuperseded(raiseVersion(1, now, second), raiseVersion(1, now.Add(time.Second), first)))
	require.GreaterOrEqual(t, computeRecoveredCounter(1, now, second), computeRecoveredCounter(1, now, first)+VersionGap)
}

// The age is negative if the clock that has dated the backup is ahead of the one that restores it.
func TestComputeVersionGap_SeparatesTwoRestoresOfABackupOfAnyAge(t *testing.T) {
	const interval, year = time.Minute, 365 * 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		for _, age := range []time.Duration{year, 0, -interval / 2, -time.Hour, -year} {
			manifest := &Manifest{StartTime: time.Now().Add(-age)}
			first := manifest.computeVersionGap()
			time.Sleep(interval)
			second := manifest.computeVersionGap()
			require.GreaterOrEqual(t, min(first, second), uint64(VersionGap), "age %s", age)
			require.GreaterOrEqual(t, max(first, second)-min(first, second), uint64(interval.Microseconds()), "age %s", age)
		}
	})
}

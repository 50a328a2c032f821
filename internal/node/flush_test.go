package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputePhase_WaitsForACongestedDiskAndCatchesUpGradually(t *testing.T) {
	f := flusher{phaseBytes: 100}
	appendPhases := func(count int, isCongested bool) (phases []uint64) {
		for range count {
			phases = append(phases, f.computePhase(f.logBytes+f.phaseBytes, isCongested))
		}
		return phases
	}
	require.Equal(t, []uint64{1, 2}, appendPhases(2, false))
	require.Equal(t, []uint64{2, 2, 2, 2, 3, 4}, appendPhases(maxDelayedPhaseCount+2, true))
	require.Equal(t, []uint64{5, 6, 7, 9, 10, 11, 12, 14, 15, 16, 17, 19, 20, 21, 22, 24, 25}, appendPhases(17, false))
}

func TestHasMissedTurn_IgnoresTheNextTurnAndThoseDelayedByCongestion(t *testing.T) {
	f := flusher{phaseBytes: 100, phase: 3, delayedBytes: 200}
	require.False(t, f.hasMissedTurn(699))
	require.True(t, f.hasMissedTurn(700))
}

package servercmd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetMachineBusyTime_RisesWhileTheProcessRuns(t *testing.T) {
	startTime, stolenTime := getMachineBusyTime()
	require.Greater(t, startTime, stolenTime)
	busyTime := startTime
	for busyTime == startTime {
		busyTime, _ = getMachineBusyTime()
	}
	require.Greater(t, busyTime, startTime)
}

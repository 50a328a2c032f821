package servercmd

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetMachineBusyTime_RisesWhileTheProcessRuns(t *testing.T) {
	startTime := getMachineBusyTime()
	require.Positive(t, startTime)
	for getMachineBusyTime() == startTime {
		continue
	}
	require.Greater(t, getMachineBusyTime(), startTime)
}

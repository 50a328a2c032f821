package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntake_DelaysOnlyBatchedTasksAndAtMostForItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var i intake
		require.False(t, i.mustWait(1), "the first intake")
		time.Sleep(intakeInterval / 4)
		require.True(t, i.mustWait(1))
		require.Equal(t, intakeInterval*3/4, i.timeout)
		i.isUrgent = true
		require.False(t, i.mustWait(2), "with a task that is not batched")
		require.Greater(t, i.timeout, idleInterval)
		require.True(t, i.mustWait(1))
		time.Sleep(i.timeout)
		require.False(t, i.mustWait(1))
	})
}

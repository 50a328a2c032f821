package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/eventloop"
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

// An overloaded worker can need over a second for the frames of one cycle.
func TestHandleFrame_ShowsTheWatchdogThatTheWorkerIsNotBlocked(t *testing.T) {
	w := &worker{loop: eventloop.New(), links: []*link{nil, {}}}
	defer w.loop.Close()
	for range 2 {
		require.False(t, w.loop.TakeProgress())
		w.handleFrame(frame{nodeID: 1})
		require.True(t, w.loop.TakeProgress())
	}
}

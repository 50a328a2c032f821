package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countHeld returns how many of the next requests are refused. It sends no probe.
func countHeld(t *testing.T, q *HandlerQueue, requestCount int) (heldCount int) {
	q.nextProbeAt.Store(isProbing)
	for range requestCount {
		if holdTime := q.AdmitRequest(); holdTime != 0 {
			require.Less(t, holdTime, time.Second)
			heldCount++
		}
	}
	return heldCount
}

func TestHandlerQueue_RefusesOnlyTheExcessOfALastingQueue(t *testing.T) {
	for name, test := range map[string]struct {
		delay                     time.Duration
		queueLength               int64
		probeCount, expectedCount int
	}{
		"lasting queue":   {4 * handlerQueueDelay, 800, lastingProbeCount, 300},
		"burst":           {time.Second, 8000, lastingProbeCount - 1, 0},
		"short queue":     {handlerQueueDelay, 800, 100, 0},
		"starved process": {time.Second, minHandlerQueueLength - 1, 100, 0},
	} {
		q := new(HandlerQueue)
		for index := range test.probeCount {
			q.recordProbe(test.delay, test.queueLength, time.Duration(index+1)*test.delay)
		}
		require.Equal(t, test.expectedCount, countHeld(t, q, 1000), name)
	}
}

func TestHandlerQueue_HoldsOtherRefusalsOnlyBesideAQueue(t *testing.T) {
	q := &HandlerQueue{startTime: time.Now()}
	q.recordProbe(time.Millisecond, minHandlerQueueLength-1, time.Hour)
	require.Zero(t, q.GetHoldTime())
	q.recordProbe(time.Millisecond, minHandlerQueueLength, time.Hour)
	require.Positive(t, q.GetHoldTime())
	q.startTime = q.startTime.Add(-2 * time.Hour)
	require.Zero(t, q.GetHoldTime())
}

func TestHandlerQueue_GetsItsProbesBack(t *testing.T) {
	q, err := NewHandlerQueue()
	require.NoError(t, err)
	defer q.Close()
	q.excessCount.Store(1 << 40)
	require.Eventually(t, func() bool { return q.AdmitRequest() == 0 }, time.Minute, time.Millisecond, "a prompt probe ends the refusals")
}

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
		probeDelay, handlerTime                time.Duration
		utilization                            float64
		queueLength, roundCount, expectedCount int
	}{
		"lasting queue":   {4 * handlerQueueDelay, 0, 0, 800, lastingRoundCount, 300},
		"busy node":       {0, 4 * handlerQueueDelay, 1, 800, lastingRoundCount, 300},
		"slow disk":       {0, 4 * handlerQueueDelay, 0.5, 800, 100, 0},
		"burst":           {time.Second, 0, 1, 8000, lastingRoundCount - 1, 0},
		"short queue":     {lateHandlerDelay, 0, 1, 800, 100, 0},
		"starved process": {time.Second, 0, 1, minHandlerQueueLength - 1, 100, 0},
	} {
		q := &HandlerQueue{getUtilization: func() float64 { return test.utilization }}
		roundTime := max(test.probeDelay+test.handlerTime, updateInterval)
		for index := range test.roundCount {
			for range test.queueLength {
				q.FinishRequest(test.handlerTime)
			}
			q.recordProbe(test.probeDelay, int64(test.queueLength), time.Duration(index+1)*roundTime)
		}
		require.Equal(t, test.expectedCount, countHeld(t, q, 1000), name)
	}
}

func getFullUtilization() float64 { return 1 }

func TestHandlerQueue_HoldsOtherRefusalsOnlyBesideAQueue(t *testing.T) {
	q := &HandlerQueue{startTime: time.Now(), getUtilization: getFullUtilization}
	q.recordProbe(time.Millisecond, minHandlerQueueLength-1, time.Hour)
	require.Zero(t, q.GetHoldTime())
	q.recordProbe(time.Millisecond, minHandlerQueueLength, time.Hour)
	require.Positive(t, q.GetHoldTime())
	q.startTime = q.startTime.Add(-2 * time.Hour)
	require.Zero(t, q.GetHoldTime())
}

func TestHandlerQueue_GetsItsProbesBack(t *testing.T) {
	q, err := NewHandlerQueue(getFullUtilization)
	require.NoError(t, err)
	defer q.Close()
	q.excessCount.Store(1 << 40)
	require.Eventually(t, func() bool { return q.AdmitRequest() == 0 }, time.Minute, time.Millisecond, "a prompt probe ends the refusals")
}

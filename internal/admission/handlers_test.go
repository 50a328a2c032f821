package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countHeld returns how many of the next 1,000 requests are refused. It sends no probe.
func countHeld(t *testing.T, q *HandlerQueue) (heldCount int) {
	q.nextProbeAt.Store(isProbing)
	for range 1000 {
		if holdTime := q.AdmitRequest(); holdTime != 0 {
			require.Less(t, holdTime, time.Second)
			heldCount++
		}
	}
	return heldCount
}

// recordRounds simulates rounds in which queueLength requests finish. The first round starts at q.roundStartAt.
func recordRounds(q *HandlerQueue, probeDelay, handlerTime time.Duration, queueLength, roundCount int) {
	for range roundCount {
		for range queueLength {
			q.FinishRequest(handlerTime)
		}
		q.recordProbe(probeDelay, int64(queueLength), q.roundStartAt+max(probeDelay+handlerTime, updateInterval))
	}
}

func TestHandlerQueue_RefusesOnlyTheExcessOfALastingQueue(t *testing.T) {
	for name, test := range map[string]struct {
		probeDelay, handlerTime                time.Duration
		utilization                            float64
		queueLength, roundCount, expectedCount int
	}{
		"lasting queue":   {60 * time.Millisecond, 0, 0, 800, lastingRoundCount, 300},
		"on busy cores":   {60 * time.Millisecond, 0, 1, 800, lastingRoundCount, 300},
		"short handlers":  {0, 60 * time.Millisecond, 1, 800, 100, 0},
		"busy node":       {0, 100 * time.Millisecond, 1, 800, lastingRoundCount, 300},
		"slow disk":       {0, 100 * time.Millisecond, 0.5, 800, 100, 0},
		"burst":           {time.Second, 0, 1, 8000, lastingRoundCount - 1, 0},
		"short queue":     {lateHandlerDelay, 0, 1, 800, 100, 0},
		"starved process": {time.Second, 0, 1, minHandlerQueueLength - 1, 100, 0},
	} {
		q := &HandlerQueue{getUtilization: func() float64 { return test.utilization }}
		recordRounds(q, test.probeDelay, test.handlerTime, test.queueLength, test.roundCount)
		require.Equal(t, test.expectedCount, countHeld(t, q), name)
	}
}

func TestHandlerQueue_ContinuesRefusalsUntilDelayIs15ms(t *testing.T) {
	for delay, expectsRefusals := range map[time.Duration]bool{15 * time.Millisecond: false, 25 * time.Millisecond: true, 30 * time.Millisecond: true, 60 * time.Millisecond: true} {
		q := &HandlerQueue{getUtilization: getFullUtilization}
		recordRounds(q, 100*time.Millisecond, 0, 800, lastingRoundCount)
		require.Positive(t, countHeld(t, q))
		recordRounds(q, delay, 0, 800, 1)
		require.Equal(t, expectsRefusals, countHeld(t, q) > 0, "delay %s", delay)
	}
}

func TestHandlerQueue_RefusesNothingAtLastingDelayOf15ms(t *testing.T) {
	q := &HandlerQueue{getUtilization: getFullUtilization}
	recordRounds(q, 15*time.Millisecond, 0, 800, 100)
	require.Zero(t, countHeld(t, q))
}

func TestHandlerQueue_RefusesNothingWhileItDrainsAfterAPause(t *testing.T) {
	for _, remainingPercent := range []time.Duration{50, 80, 95} {
		q := &HandlerQueue{getUtilization: getFullUtilization}
		for delay := 5 * time.Second; delay >= 100*time.Millisecond; delay = delay * remainingPercent / 100 {
			recordRounds(q, delay, 0, 800, 1)
			require.Zero(t, countHeld(t, q), "delay %s, of which each round leaves %d%%", delay, remainingPercent)
		}
		recordRounds(q, 80*time.Millisecond, 0, 800, lastingRoundCount)
		require.Positive(t, countHeld(t, q), "a queue that remains")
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

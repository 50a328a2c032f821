package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// queueModel is a shard that ticks every 50 ms.
type queueModel struct {
	Limiter
	now          int64
	requestCount int
}

// runTicks returns the number of refusals. The counts are per tick.
func (m *queueModel) runTicks(tickCount, arrivalCount, serviceCount int) (refusedCount int) {
	for range tickCount {
		for range arrivalCount {
			if m.AdmitRequest(m.requestCount + 1) {
				m.requestCount++
			} else {
				refusedCount++
			}
		}
		finishedCount := min(m.requestCount, serviceCount)
		m.requestCount, m.finishedCount, m.now = m.requestCount-finishedCount, m.finishedCount+finishedCount, m.now+50
		m.UpdateLimit(m.now, m.requestCount)
	}
	return refusedCount
}

func TestLimiter_BoundsBacklogAndKeepsThroughputUnderLastingOverload(t *testing.T) {
	const serviceCount, windowTicks = 100, 4
	var m queueModel
	m.runTicks(60, 3*serviceCount, serviceCount)
	for range 100 {
		require.Equal(t, 2*serviceCount, m.runTicks(1, 3*serviceCount, serviceCount))
		require.LessOrEqual(t, m.requestCount, windowTicks*serviceCount)
	}
	require.Zero(t, m.runTicks(2*windowTicks, serviceCount/2, serviceCount))
	require.Zero(t, m.runTicks(1, 5000, serviceCount), "a burst after the overload")
}

func TestLimiter_RefusesNothingAfterStallOfAnyPhaseAndLength(t *testing.T) {
	for phaseTicks := range 8 {
		for stallTicks := range 40 {
			var m queueModel
			refusedCount := m.runTicks(phaseTicks, 100, 2000) + m.runTicks(stallTicks, 100, 0) + m.runTicks(40, 100, 2000)
			require.Zero(t, refusedCount, "a stall of %d ticks after %d", stallTicks, phaseTicks)
		}
	}
}

func TestLimiter_RefusesNothingWhileALongBacklogDoesNotGrow(t *testing.T) {
	const serviceCount, latencyTicks = 100, 10
	var m queueModel
	refusedCount := m.runTicks(1, (latencyTicks+1)*serviceCount, serviceCount)
	require.Zero(t, refusedCount+m.runTicks(200, serviceCount, serviceCount))
	require.Equal(t, latencyTicks*serviceCount, m.requestCount)
}

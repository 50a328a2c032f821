package health

import (
	"math"
	"time"
)

const (
	// minRoundInterval is the resolution of a worker's timeouts. Shorter rounds would also save nothing.
	minRoundInterval = time.Millisecond
	// maxRoundInterval leaves syncs and the packets of peers a few percent of a core.
	maxRoundInterval = 4 * time.Millisecond
)

// computeRoundInterval lets a node add about half of the result to a commit: more as it lacks CPU time, and less on a fast network.
func computeRoundInterval(roundTrip time.Duration, utilization float64) time.Duration {
	if interval := time.Duration(utilization * float64(min(roundTrip, maxRoundInterval))); interval >= minRoundInterval {
		return interval
	}
	return 0
}

func (s *sampler) publishRoundInterval(roundTrip time.Duration) {
	s.roundInterval.Store(int64(computeRoundInterval(roundTrip, math.Float64frombits(s.cpuUtilizationBits.Load()))))
}

// GetRoundInterval returns the least time between the starts of two syncs of the log. It is 0 at a light load.
func (m *Monitor) GetRoundInterval() time.Duration {
	return time.Duration(m.sampler.roundInterval.Load())
}

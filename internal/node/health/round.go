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

// computeRoundInterval lets a commit wait for about half of the result: longer as the node lacks CPU time, and at most for one roundTrip.
func computeRoundInterval(roundTrip time.Duration, utilization float64) time.Duration {
	if interval := time.Duration(utilization * float64(min(2*roundTrip, maxRoundInterval))); interval >= minRoundInterval {
		return interval
	}
	return 0
}

func (s *sampler) publishRoundInterval() {
	s.roundInterval.Store(int64(computeRoundInterval(s.pinger.estimateNetworkRoundTrip(), math.Float64frombits(s.cpuUtilizationBits.Load()))))
}

// GetRoundInterval returns the least time between the starts of two syncs of the log. It is 0 at a light load.
func (m *Monitor) GetRoundInterval() time.Duration {
	return time.Duration(m.sampler.roundInterval.Load())
}

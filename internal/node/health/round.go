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

// computeRoundInterval rises as the node lacks CPU time. A commit waits for about half of the result at the leader, and again at the follower.
func computeRoundInterval(roundTrip time.Duration, utilization float64) time.Duration {
	if interval := time.Duration(utilization * float64(min(2*roundTrip, maxRoundInterval))); interval >= minRoundInterval {
		return interval
	}
	return 0
}

// publishRoundInterval omits the utilization that other processes cause, because rounds save only the node's own CPU time.
func (s *sampler) publishRoundInterval() {
	utilization := min(math.Float64frombits(s.cpuUtilizationBits.Load()), math.Float64frombits(s.utilizationBits.Load()))
	s.roundInterval.Store(int64(computeRoundInterval(s.pinger.estimateNetworkRoundTrip(), utilization)))
}

// GetRoundInterval returns the least time between the starts of two syncs of the log. It is 0 at a light load.
func (m *Monitor) GetRoundInterval() time.Duration {
	return time.Duration(m.sampler.roundInterval.Load())
}

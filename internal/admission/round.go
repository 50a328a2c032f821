package admission

import "time"

// round has the results of the requests that were sent with the present window.
type round struct {
	// startAt is the last change of the window. The round ends with the first result of a request that was sent long enough after it.
	startAt time.Duration
	// latency counts from the sending.
	latency latencyMean
	// These include the requests from before startAt, and long waits in full.
	servedCount  int
	totalLatency time.Duration
	// participantDelay is the part of totalLatency in the queues of other shards.
	participantDelay time.Duration
	// hasLateRequest is set once a request has been refused, or has timed out, after more than the target latency.
	hasLateRequest bool
}

// latencyMean has the mean of latencies, and the mean in which each is weighted by itself.
type latencyMean struct{ count, sum, squareSum float64 }

func (m *latencyMean) addLatency(latency time.Duration) {
	m.count, m.sum, m.squareSum = m.count+1, m.sum+float64(latency), m.squareSum+float64(latency)*float64(latency)
}

// getLatency gives the weighted mean a share of queueShare. That is the mean over the requests in progress, which
// a stall dominates. On an idle node it would follow the few requests that wait for a lock or a paused peer.
func (m latencyMean) getLatency(queueShare float64) time.Duration {
	return time.Duration(queueShare*m.squareSum/max(m.sum, 1) + (1-queueShare)*m.sum/max(m.count, 1))
}

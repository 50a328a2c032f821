package admission

import "time"

// round has the results of the requests that were sent with the present window.
type round struct {
	// startAt is the last change of the window. The round ends with the first result of a request that was sent long enough after it.
	startAt time.Duration
	// latency counts from the sending.
	latency weightedMean
	// These include the requests from before startAt, and long waits in full.
	servedCount  int
	totalLatency time.Duration
}

// weightedMean weights each latency by itself. That is the mean over the requests in progress, which a stall dominates.
type weightedMean struct{ sum, squareSum float64 }

func (m *weightedMean) addLatency(latency time.Duration) {
	m.sum, m.squareSum = m.sum+float64(latency), m.squareSum+float64(latency)*float64(latency)
}

func (m weightedMean) getLatency() time.Duration { return time.Duration(m.squareSum / max(m.sum, 1)) }

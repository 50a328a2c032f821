package admission

import "time"

// round has the results of the requests that were sent with the present window.
type round struct {
	// startAt is the last change of the window. The round ends with the first result of a request that was sent long enough after it.
	startAt time.Duration
	// latency counts from the sending, and nodeLatency from the admission.
	latency, nodeLatency weightedMean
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

// cutSeries describes the rounds in a row that have exceeded the target.
type cutSeries struct {
	count                int
	startAt              time.Duration
	firstWindow, maxRate float64
}

// addRound reports whether the smaller windows have lowered the throughput.
func (s *cutSeries) addRound(window, rate float64, now time.Duration) (isFutile bool) {
	if s.count == 0 {
		*s = cutSeries{startAt: now, firstWindow: window}
	}
	s.count, s.maxRate = s.count+1, max(s.maxRate, rate)
	return s.count >= minCutCount && now-s.startAt >= overloadTime && window <= s.firstWindow*7/8 && rate <= s.maxRate*7/8
}

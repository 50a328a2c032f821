package server

import (
	"slices"
	"sync/atomic"
	"time"
)

// A request is read within one interval of running time, or within pauseSampleCount-1 if it was in a socket during a pause of the process.
const (
	pauseSampleInterval = 50 * time.Millisecond
	pauseSampleCount    = 100
	// maxSampleGap tells a pause from the latency of the timer.
	maxSampleGap = 2 * pauseSampleInterval
)

// pauseMeter measures for how long the process has recently not run. One goroutine adds samples.
type pauseMeter struct {
	// samples is a ring of uptimes, whose oldest has the index next.
	samples [pauseSampleCount]time.Duration
	next    int
	// earliestArrival is the result of getEarliestArrival.
	earliestArrival atomic.Int64
	// wallLeads is a ring of results of Server.getWallLead, with the indexes of samples. minWallLead is their minimum.
	wallLeads   [pauseSampleCount]time.Duration
	minWallLead atomic.Int64
}

func newPauseMeter() *pauseMeter {
	m := new(pauseMeter)
	for index := range m.samples {
		m.samples[index] = time.Duration(index+1-pauseSampleCount) * pauseSampleInterval
	}
	return m
}

// addSample runs at least pauseSampleInterval after its previous call.
func (m *pauseMeter) addSample(now, wallLead time.Duration) {
	m.wallLeads[m.next] = wallLead
	m.minWallLead.Store(int64(slices.Min(m.wallLeads[:])))
	m.samples[m.next], m.next = now, (m.next+1)%pauseSampleCount
	runningCount := 0
	for runningCount < pauseSampleCount-1 && m.getSample(runningCount+1)-m.getSample(runningCount) <= maxSampleGap {
		runningCount++
	}
	// The requests of the last interval before the first pause, or before now, may be unread.
	m.earliestArrival.Store(int64(m.getSample(0) + time.Duration(runningCount-1)*pauseSampleInterval))
}

// getSample counts index from the oldest sample.
func (m *pauseMeter) getSample(index int) time.Duration {
	return m.samples[(m.next+index)%pauseSampleCount]
}

// getEarliestArrival returns a lower bound of the uptime at which a request that is read now has reached its socket. That precedes
// every recent pause, also one that has just ended, because it does not depend on a sample after it.
func (m *pauseMeter) getEarliestArrival() time.Duration {
	return time.Duration(m.earliestArrival.Load())
}

// getWallLead returns what the wall clock has gained on the uptime, which stands still while the machine is suspended.
func (s *Server) getWallLead() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(s.startTime) - now.Sub(s.startTime)
}

func (s *Server) samplePauses() {
	timer := time.NewTimer(pauseSampleInterval)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			s.pauses.addSample(s.getUptime(), s.getWallLead())
			timer.Reset(pauseSampleInterval)
		case <-s.closed:
			return
		}
	}
}

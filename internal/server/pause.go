package server

import (
	"sync/atomic"
	"time"
)

// A request that was in a socket during a pause of the process is read within pauseSampleCount intervals of running time.
const (
	pauseSampleInterval = 250 * time.Millisecond
	pauseSampleCount    = 20
)

// pauseMeter measures for how long the process has recently not run. One goroutine adds samples.
type pauseMeter struct {
	// samples is a ring of uptimes, whose oldest has the index next.
	samples [pauseSampleCount]time.Duration
	next    int
	// expectedAt is the uptime of the latest sample, had there been no pause since the oldest.
	expectedAt atomic.Int64
}

func newPauseMeter() *pauseMeter {
	m := new(pauseMeter)
	for index := range m.samples {
		m.samples[index] = time.Duration(index+1-pauseSampleCount) * pauseSampleInterval
	}
	return m
}

// addSample runs at least pauseSampleInterval after its previous call.
func (m *pauseMeter) addSample(now time.Duration) {
	m.samples[m.next], m.next = now, (m.next+1)%pauseSampleCount
	m.expectedAt.Store(int64(m.samples[m.next] + (pauseSampleCount-1)*pauseSampleInterval))
}

// getEarliestArrival returns the uptime at which a request that is read now may have reached its socket: the present, less the
// recent pauses. It includes a pause that has just ended, because it does not depend on a sample after it.
func (m *pauseMeter) getEarliestArrival() time.Duration { return time.Duration(m.expectedAt.Load()) }

func (s *Server) samplePauses() {
	timer := time.NewTimer(pauseSampleInterval)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			s.pauses.addSample(s.getUptime())
			timer.Reset(pauseSampleInterval)
		case <-s.closed:
			return
		}
	}
}

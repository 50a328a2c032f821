package server

import (
	"cmp"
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
	// These have the results of Server.getWallLead and Server.getClusterLead, with the indexes of samples.
	wallLeads, clusterLeads leadRing
}

// leadRing keeps the minimum of a clock's recent leads over the uptime.
type leadRing struct {
	leads   [pauseSampleCount]time.Duration
	minLead atomic.Int64
}

func (r *leadRing) setLead(index int, lead time.Duration) {
	r.leads[index] = lead
	r.minLead.Store(int64(slices.Min(r.leads[:])))
}

// arrival has lower bounds of the server's clocks when a request reached its socket.
type arrival struct {
	// arrivedAt is the uptime. The leads are from before any suspension during which the request may have been in the socket.
	arrivedAt, wallLead, clusterLead time.Duration
}

func newPauseMeter() *pauseMeter {
	m := new(pauseMeter)
	for index := range m.samples {
		m.samples[index] = time.Duration(index+1-pauseSampleCount) * pauseSampleInterval
	}
	return m
}

// addSample runs at least pauseSampleInterval after its previous call. An unknown clusterLead keeps the previous one.
func (m *pauseMeter) addSample(now, wallLead, clusterLead time.Duration) {
	m.wallLeads.setLead(m.next, wallLead)
	previousLead := m.clusterLeads.leads[(m.next+pauseSampleCount-1)%pauseSampleCount]
	if previousLead == 0 && clusterLead != 0 {
		// This is the first cluster time. It may include what the wall clock has gained since each earlier sample.
		for index, earlierWallLead := range m.wallLeads.leads {
			m.clusterLeads.leads[index] = clusterLead - max(wallLead-earlierWallLead, 0)
		}
	}
	m.clusterLeads.setLead(m.next, cmp.Or(clusterLead, previousLead))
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

// getArrival returns the arrival of a request whose first bytes are read now.
func (m *pauseMeter) getArrival() arrival {
	return arrival{m.getEarliestArrival(), time.Duration(m.wallLeads.minLead.Load()), time.Duration(m.clusterLeads.minLead.Load())}
}

// getClusterLead returns cluster time minus the uptime, or 0 while it is unknown.
func (s *Server) getClusterLead() time.Duration {
	if !s.config.Node.HasClusterTime() {
		return 0
	}
	return time.Duration(s.config.Node.GetClusterTime())*time.Millisecond - s.getUptime()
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
			s.pauses.addSample(s.getUptime(), s.getWallLead(), s.getClusterLead())
			timer.Reset(pauseSampleInterval)
		case <-s.closed:
			return
		}
	}
}

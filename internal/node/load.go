package node

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// GetSaturationEvents returns a channel that receives a value when the node has become saturated.
func (n *Node) GetSaturationEvents() <-chan struct{} { return n.saturationEvents }

// GetUtilization returns the recent utilization, from 0 to 1, of the busiest worker or of the cores.
func (n *Node) GetUtilization() float64 {
	if s := n.phase.Load().store; s != nil {
		return s.health.GetUtilization()
	}
	return 0
}

// RecordFullPort notes that a client's connection waits for admission.
func (n *Node) RecordFullPort() {
	if s := n.phase.Load().store; s != nil {
		s.health.RecordFullPort()
	}
}

// getLoad waits for no worker's loop.
func (s *store) getLoad() *nodev1.Load {
	load := s.health.GetLoad()
	if load.MachineId = s.config.MachineID; s.config.GetMachineBusyTime != nil {
		busyTime, stolenTime := s.config.GetMachineBusyTime()
		load.MachineBusyNs, load.MachineStolenNs = uint64(busyTime), uint64(stolenTime)
	}
	for _, loop := range s.clientLoops {
		load.ClientSocketCount += uint32(loop.GetSocketCount())
	}
	for _, w := range s.workers {
		w.mutex.Lock()
		load.WaitingCount += uint64(w.admitted[request.ClassClient].count)
		w.mutex.Unlock()
	}
	if load.RefusedCount = s.node.metrics.refusals[request.ReasonThrottled].Load(); s.config.GetAdmissionLoad != nil {
		// The server's waiting requests include those in sockets, but not those of stalled shards.
		unserved := s.config.GetAdmissionLoad()
		load.RefusedCount, load.WaitingCount = load.RefusedCount+unserved.RefusedCount, max(load.WaitingCount, uint64(unserved.WaitingCount))
	}
	return load
}

func (s metricSink) sendLoad(load *nodev1.Load) {
	sendBusyTime := func(resource string, busyNs uint64) {
		description := prometheus.NewDesc("onelog_busy_seconds_total", "Busy time of a resource. Its rate is the utilization.", nil, prometheus.Labels{"resource": resource})
		s <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, time.Duration(busyNs).Seconds())
	}
	for index, busyNs := range load.GetWorkerBusyNs() {
		sendBusyTime("worker_"+strconv.Itoa(index), busyNs)
	}
	sendBusyTime("readers", load.GetReaderBusyNs())
	sendBusyTime("cores", load.GetCoreBusyNs())
	sendBusyTime("machine", load.GetMachineBusyNs())
}

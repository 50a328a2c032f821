package node

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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

package node

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The NodeStatus counters of the refusals for overload, and of those as unavailable.
const (
	OverloadCounter    = "refused_requests"
	UnavailableCounter = "unavailable_requests"
)

// refusalCounts counts by reason the refusals that this node has made. Index 0 takes all other errors.
type refusalCounts [request.ReasonCount]atomic.Uint64

// CountRefusal counts a refusal of this process.
func (n *Node) CountRefusal(reason onelogv1.RefusalReason) {
	if reason < 0 || reason >= request.ReasonCount {
		reason = 0
	}
	n.metrics.refusals[reason].Add(1)
}

func isOverloadReason(reason onelogv1.RefusalReason) bool {
	return request.GetReasonCode(reason) == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED
}

func (c *refusalCounts) addToCounters(counters map[string]uint64) {
	for reason := onelogv1.RefusalReason(1); reason < request.ReasonCount; reason++ {
		name := UnavailableCounter
		if isOverloadReason(reason) {
			name = OverloadCounter
		}
		counters[name] += c[reason].Load()
	}
}

func (s metricSink) sendRefusals(counts *refusalCounts) {
	for reason := onelogv1.RefusalReason(1); reason < request.ReasonCount; reason++ {
		name, help := UnavailableCounter+"_total", "Requests that ended as unavailable, by reason."
		if isOverloadReason(reason) {
			name, help = OverloadCounter+"_total", "Requests refused for overload, by reason."
		}
		s.sendMetric(prometheus.CounterValue, name, help, counts[reason].Load(), prometheus.Labels{"reason": request.FormatReason(reason)})
	}
}

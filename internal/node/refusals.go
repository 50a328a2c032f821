package node

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// overloadCounter is the NodeStatus counter of all refusals for overload.
const overloadCounter = "refused_requests"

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

func (c *refusalCounts) sumOverloads() (sum uint64) {
	for reason := range request.ReasonCount {
		if isOverloadReason(reason) {
			sum += c[reason].Load()
		}
	}
	return sum
}

func (s metricSink) sendRefusals(counts *refusalCounts) {
	for reason := onelogv1.RefusalReason(1); reason < request.ReasonCount; reason++ {
		name, help := "unavailable_requests_total", "Requests that ended as unavailable, by reason."
		if isOverloadReason(reason) {
			name, help = overloadCounter+"_total", "Requests refused for overload, by reason."
		}
		s.sendMetric(prometheus.CounterValue, name, help, counts[reason].Load(), prometheus.Labels{"reason": request.FormatReason(reason)})
	}
}

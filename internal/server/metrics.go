package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const outcomeCount = request.Unknown + 1

// protocolMetrics describes the requests of one protocol.
type protocolMetrics struct {
	responseCounts [outcomeCount]prometheus.Counter
	duration       prometheus.Observer
	node           Node
}

type metrics struct {
	stream, unary, http                     protocolMetrics
	forwardedCount                          prometheus.Counter
	batchSize                               prometheus.Observer
	streamCount, feedCount, connectionCount prometheus.Gauge
	// These count the connections that the server has closed.
	idleConnectionCount, stalledConnectionCount prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, pools []budget.Pools, node Node) metrics {
	factory := promauto.With(registry)
	responseCounts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "onelog_api_responses_total", Help: "Responses to reads and writes, including redirects and leader probes.",
	}, []string{"protocol", "outcome"})
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "onelog_api_request_duration_seconds", Help: "Time from a request's arrival to its response. Streams are sampled.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 2, 17),
	}, []string{"protocol"})
	newProtocolMetrics := func(protocol string) (result protocolMetrics) {
		result.duration, result.node = durations.WithLabelValues(protocol), node
		for outcome := request.Applied; outcome < outcomeCount; outcome++ {
			result.responseCounts[outcome] = responseCounts.WithLabelValues(protocol, request.FormatOutcome(outcome))
		}
		return result
	}
	stages := map[string][]*budget.Budget{}
	for _, set := range pools {
		stages["input"] = append(stages["input"], set.Input)
		stages["requests"] = append(stages["requests"], set.Requests)
		stages["results"] = append(stages["results"], set.Results)
	}
	for name, stage := range stages {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "onelog_api_memory_bytes", Help: "Memory that is charged to clients.", ConstLabels: prometheus.Labels{"pool": name},
		}, func() (usage float64) {
			for _, pool := range stage {
				usage += float64(pool.GetUsage())
			}
			return usage
		})
	}
	closedCounts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "onelog_api_closed_connections_total", Help: "Connections that were closed to admit or serve other clients.",
	}, []string{"reason"})
	return metrics{
		connectionCount:        factory.NewGauge(prometheus.GaugeOpts{Name: "onelog_api_connections", Help: "Open gRPC and HTTP connections."}),
		idleConnectionCount:    closedCounts.WithLabelValues("idle"),
		stalledConnectionCount: closedCounts.WithLabelValues("stalled"),

		stream: newProtocolMetrics("stream"),
		unary:  newProtocolMetrics("unary"),
		http:   newProtocolMetrics("http"),
		forwardedCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "onelog_api_forwarded_total", Help: "Requests forwarded to another node.",
		}),
		batchSize: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "onelog_api_batch_requests", Help: "Requests per received stream message.", Buckets: prometheus.ExponentialBuckets(1, 2, 11),
		}),
		feedCount:   factory.NewGauge(prometheus.GaugeOpts{Name: "onelog_api_feeds", Help: "Change feeds that the node serves."}),
		streamCount: factory.NewGauge(prometheus.GaugeOpts{Name: "onelog_api_streams", Help: "Open request streams."}),
	}
}

// isServerRefusal reports whether a server or its forwarder made failure. A node counts the other refusals itself.
func isServerRefusal(failure *onelogv1.Error) bool {
	switch failure.Reason {
	case request.ReasonNodeMemory, request.ReasonNotJoined, request.ReasonIncompleteRequest,
		request.ReasonClientMemory, request.ReasonClientBacklog, request.ReasonConnectionFailed, request.ReasonClientClosed:
		return failure.Code != onelogv1.ErrorCode_ERROR_CODE_TIMEOUT
	default:
		return false
	}
}

func (m *protocolMetrics) countResponses(responses ...*onelogv1.Response) {
	var counts [outcomeCount]int
	for _, response := range responses {
		counts[response.Outcome]++
		if response.Error != nil && isServerRefusal(response.Error) {
			m.node.CountRefusal(response.Error.Reason)
		}
	}
	for outcome := request.Applied; outcome < outcomeCount; outcome++ {
		if counts[outcome] > 0 {
			m.responseCounts[outcome].Add(float64(counts[outcome]))
		}
	}
}

package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const outcomeCount = request.Unknown + 1

// protocolMetrics describes the requests of one protocol.
type protocolMetrics struct {
	responseCounts [outcomeCount]prometheus.Counter
	duration       prometheus.Observer
}

type metrics struct {
	stream, unary, http protocolMetrics
	forwardedCount      prometheus.Counter
	batchSize           prometheus.Observer
	streamCount         prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer) metrics {
	factory := promauto.With(registry)
	responseCounts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "onelog_api_responses_total", Help: "Responses to reads and writes, including redirects and leader probes.",
	}, []string{"protocol", "outcome"})
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "onelog_api_request_duration_seconds", Help: "Time from a request's arrival to its response. Streams are sampled.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 2, 17),
	}, []string{"protocol"})
	newProtocolMetrics := func(protocol string) (result protocolMetrics) {
		result.duration = durations.WithLabelValues(protocol)
		for outcome := request.Applied; outcome < outcomeCount; outcome++ {
			result.responseCounts[outcome] = responseCounts.WithLabelValues(protocol, request.FormatOutcome(outcome))
		}
		return result
	}
	return metrics{
		stream: newProtocolMetrics("stream"),
		unary:  newProtocolMetrics("unary"),
		http:   newProtocolMetrics("http"),
		forwardedCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "onelog_api_forwarded_total", Help: "Requests forwarded to another node.",
		}),
		batchSize: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "onelog_api_batch_requests", Help: "Requests per received stream message.", Buckets: prometheus.ExponentialBuckets(1, 2, 11),
		}),
		streamCount: factory.NewGauge(prometheus.GaugeOpts{Name: "onelog_api_streams", Help: "Open request streams."}),
	}
}

func (m *protocolMetrics) observeResponse(response *onelogv1.Response, startTime time.Time) {
	m.countResponses(response)
	m.duration.Observe(time.Since(startTime).Seconds())
}

func (m *protocolMetrics) countResponses(responses ...*onelogv1.Response) {
	var counts [outcomeCount]int
	for _, response := range responses {
		counts[response.Outcome]++
	}
	for outcome := request.Applied; outcome < outcomeCount; outcome++ {
		if counts[outcome] > 0 {
			m.responseCounts[outcome].Add(float64(counts[outcome]))
		}
	}
}

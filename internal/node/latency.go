package node

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shard"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// traceInterval is the number of requests per traced request.
const traceInterval = 64

// The prefixes of the NodeStatus counters that hold histograms. The rest of such
// a name is the bucket's upper bound, as in "write_latency_1500us".
const (
	WriteLatencyPrefix = "write_latency_"
	ReadLatencyPrefix  = "read_latency_"
	SyncLatencyPrefix  = "sync_latency_"
)

// LatencyBounds are the upper bounds of the buckets of all latency histograms.
var LatencyBounds = func() (bounds []time.Duration) {
	for unit := 5 * time.Microsecond; unit < time.Second; unit *= 10 {
		for _, factor := range []time.Duration{20, 30, 40, 60, 100, 140} {
			bounds = append(bounds, factor*unit)
		}
	}
	return bounds
}()

var stageNames = [shard.StageCount]string{
	shard.StageQueue: "queue", shard.StageEngineRead: "engine_read", shard.StageCommit: "commit", shard.StageReadConfirmation: "read_confirmation",
}

// FormatLatencyCounter returns the name of the NodeStatus counter of one bucket.
// The last bucket also counts all longer durations.
func FormatLatencyCounter(prefix string, bound time.Duration) string {
	return prefix + strconv.FormatInt(bound.Microseconds(), 10) + "us"
}

func isLatencyCounter(name string) bool {
	return strings.HasPrefix(name, WriteLatencyPrefix) || strings.HasPrefix(name, ReadLatencyPrefix) || strings.HasPrefix(name, SyncLatencyPrefix)
}

func getLatencyBuckets() []float64 {
	buckets := make([]float64, len(LatencyBounds))
	for index, bound := range LatencyBounds {
		buckets[index] = bound.Seconds()
	}
	return buckets
}

// requestLatency holds the histograms of reads or of writes.
type requestLatency struct {
	stages [shard.StageCount]prometheus.Observer
	total  prometheus.Histogram
}

func newRequestLatencies(factory promauto.Factory) (write, read requestLatency) {
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "onelog_request_stage_duration_seconds",
		Help:    "Time that a successful request spends in each stage that it enters, and in total. One request in " + strconv.Itoa(traceInterval) + " is sampled.",
		Buckets: getLatencyBuckets(),
	}, []string{"type", "stage"})
	newLatency := func(requestType string) (latency requestLatency) {
		for stage, name := range stageNames {
			latency.stages[stage] = durations.WithLabelValues(requestType, name)
		}
		latency.total = durations.WithLabelValues(requestType, "total").(prometheus.Histogram)
		return latency
	}
	return newLatency("write"), newLatency("read")
}

// startTraces gives each task a trace with probability 1/traceInterval, for any batch size.
func startTraces(tasks []shard.Task) {
	for index := rand.N(traceInterval); index < len(tasks); index += traceInterval {
		tasks[index].Trace = shard.NewTrace()
	}
}

// observeTrace ignores refusals, which would make an overloaded node look fast.
func (m *metrics) observeTrace(task *shard.Task, response *onelogv1.Response) (total time.Duration, isObserved bool) {
	if response.Error != nil || task.Shard == keyspace.MetadataShard {
		return 0, false
	}
	latency := &m.readLatency
	if task.IsWrite() {
		latency = &m.writeLatency
	}
	task.Trace.Finish()
	for stage, duration := range task.Trace.Durations {
		if task.Trace.Entered[stage] {
			latency.stages[stage].Observe(duration.Seconds())
			total += duration
		}
	}
	latency.total.Observe(total.Seconds())
	return total, true
}

// addLatencyCounters adds the buckets that are not empty.
func addLatencyCounters(counters map[string]uint64, prefix string, histogram prometheus.Histogram) {
	var metric dto.Metric
	// Writing a histogram cannot fail.
	_ = histogram.Write(&metric)
	previousCount := uint64(0)
	for index, bucket := range metric.GetHistogram().GetBucket() {
		count := bucket.GetCumulativeCount()
		if index == len(LatencyBounds)-1 {
			count = metric.GetHistogram().GetSampleCount()
		}
		if count > previousCount {
			counters[FormatLatencyCounter(prefix, LatencyBounds[index])] = count - previousCount
		}
		previousCount = count
	}
}

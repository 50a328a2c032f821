package bench

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxLatency is above every timeout. Two significant digits round a percentile up
// by less than 1%.
const (
	maxLatency        = time.Hour
	significantDigits = 2
)

// Latency summarizes latencies in milliseconds, measured from the scheduled send time.
type Latency struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

func (l Latency) formatLatency() string {
	if l == (Latency{}) {
		return "no latency samples"
	}
	return fmt.Sprintf("p50 %.2f ms  p99 %.2f ms  p99.9 %.2f ms  max %.2f ms", l.P50, l.P99, l.P999, l.Max)
}

// latencyHistogram allocates at its first sample. The zero value is usable.
type latencyHistogram struct {
	histogram *hdrhistogram.Histogram
	maximum   time.Duration
	// frozen replaces histogram. Later samples only raise the maximum.
	frozen *Latency
}

func (h *latencyHistogram) addLatency(latency time.Duration) { h.addLatencies(latency, 1) }

func (h *latencyHistogram) addLatencies(latency time.Duration, count uint64) {
	if count == 0 {
		return
	}
	h.maximum = max(h.maximum, latency)
	if h.frozen != nil {
		return
	}
	if h.histogram == nil {
		h.histogram = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits)
	}
	_ = h.histogram.RecordValues(min(latency, maxLatency).Microseconds(), int64(count)) // the value is in range
}

func (h *latencyHistogram) freezeSummary() {
	h.frozen, h.histogram = new(h.getSummary()), nil
}

func (h *latencyHistogram) getSummary() Latency {
	var summary Latency
	if h.frozen != nil {
		summary = *h.frozen
	} else if h.histogram != nil {
		getPercentile := func(percentile float64) float64 {
			return toMilliseconds(min(time.Duration(h.histogram.ValueAtPercentile(percentile))*time.Microsecond, h.maximum))
		}
		summary = Latency{P50: getPercentile(50), P99: getPercentile(99), P999: getPercentile(99.9)}
	}
	summary.Max = toMilliseconds(h.maximum)
	return summary
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

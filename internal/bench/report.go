package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/dorellpay/onelog/client"
)

// Report is the result of a load. Scripts compare its JSON across releases, so
// fields are only ever added.
type Report struct {
	// The long fields come first, so that the end of the output has the figures.
	Timeline []Second `json:"timeline,omitempty"`
	// StartUnixMs is the time at which the timeline starts.
	StartUnixMs int64 `json:"start_unix_ms"`
	// Phases includes the warm-up.
	Phases []Phase `json:"phases,omitempty"`

	Workload       string       `json:"workload"`
	Rate           float64      `json:"rate"`
	KeyCount       uint64       `json:"key_count"`
	Seed           uint64       `json:"seed"`
	MaxInFlight    int          `json:"max_in_flight"`
	PreloadSeconds float64      `json:"preload_seconds"`
	Verification   Verification `json:"verification"`
	// Figures describes the last phase.
	Figures
	// AbortedShare is set if the workload conserves money. It is the share of the last phase's attempts that were
	// neither committed nor declined. It includes those that the servers have repeated only if Server is set.
	AbortedShare *float64 `json:"aborted_share,omitempty"`
	// WarmupErrorCount is set by Run.
	WarmupErrorCount uint64 `json:"warmup_error_count"`
	// ErrorExamples holds one message per error code, from any phase.
	ErrorExamples map[string]string `json:"error_examples,omitempty"`
	// Violations describes the first wrong answers, from any phase.
	Violations     []string `json:"violations,omitempty"`
	ViolationCount uint64   `json:"violation_count"`
	// Verified is true if requests were answered, every answer was right, and the
	// final check passed.
	Verified bool `json:"verified"`
}

// Phase is a named part of a load.
type Phase struct {
	Name string `json:"name"`
	// StartSeconds is on the scale of the timeline.
	StartSeconds float64 `json:"start_seconds"`
	Figures
}

// Figures are the measurements of one phase.
type Figures struct {
	DurationSeconds float64 `json:"duration_seconds"`
	// Server is present if the target has a Monitor, which could read the servers.
	Server *ServerFigures `json:"server,omitempty"`
	// ClientCPUPerRequest is that of the whole process: generator and drivers.
	ClientCPUPerRequest float64       `json:"client_cpu_us_per_request"`
	Clients             ClientFigures `json:"clients,omitzero"`

	// WritesPerSecond counts applied writes, without failed conditions.
	WritesPerSecond float64 `json:"writes_per_second"`
	ReadsPerSecond  float64 `json:"reads_per_second"`
	// The latencies include timeouts, and each dropped arrival as one. Refusals have their own.
	WriteLatency       Latency `json:"write_latency_ms"`
	ReadLatency        Latency `json:"read_latency_ms"`
	SubsetWriteLatency Latency `json:"subset_write_latency_ms,omitzero"`
	RefusalLatency     Latency `json:"refusal_latency_ms,omitzero"`
	// FlowLatency lasts from the scheduled time of a flow to the answer to its last step.
	FlowLatency Latency `json:"flow_latency_ms,omitzero"`
	// SendDelay is the part of every latency that passed before the driver had the
	// request. If it is high, the generator lacks CPU.
	SendDelay Latency `json:"send_delay_ms"`
	// SlowShare is the share of requests that took over 2 s or were dropped.
	SlowShare float64 `json:"over_2s_share"`
	// LongestWriteGap is meaningful if every shard gets many writes per second.
	LongestWriteGap WriteGap `json:"longest_write_gap"`

	WriteCount           uint64 `json:"write_count"`
	ReadCount            uint64 `json:"read_count"`
	ConditionFailedCount uint64 `json:"condition_failed_count"`
	// ErrorCount counts every request without a definite answer, including the
	// following three kinds.
	ErrorCount uint64 `json:"error_count"`
	// ErrorCounts divides ErrorCount by kind: an error code, with its reason if it has one.
	ErrorCounts map[string]uint64 `json:"error_counts,omitempty"`
	// RefusedCount counts requests that ended as not applied because of overload.
	RefusedCount uint64 `json:"refused_count"`
	UnknownCount uint64 `json:"unknown_count"`
	// DroppedCount counts arrivals that were never sent: the in-flight limit was
	// reached, or the generator could not keep the schedule.
	DroppedCount uint64 `json:"dropped_count"`
	// RetriedRefusalCount counts refusals at saturation, where the generator sends
	// the request again. They are not errors.
	RetriedRefusalCount uint64 `json:"retried_refusal_count"`
}

// ClientFigures sums the client.Stats of all Go clients.
type ClientFigures struct {
	BatchCount      uint64 `json:"batch_count"`
	RetryCount      uint64 `json:"retry_count"`
	ProbeCount      uint64 `json:"probe_count"`
	PingCount       uint64 `json:"ping_count"`
	ConnectionCount uint64 `json:"new_connection_count"`
}

func (f *ClientFigures) addStats(stats client.Stats) {
	f.BatchCount += stats.BatchCount
	f.RetryCount += stats.RetryCount
	f.ProbeCount += stats.ProbeCount
	f.PingCount += stats.PingCount
	f.ConnectionCount += stats.ConnectionCount
}

func (f ClientFigures) subtractFigures(start ClientFigures) ClientFigures {
	return ClientFigures{
		f.BatchCount - start.BatchCount, f.RetryCount - start.RetryCount, f.ProbeCount - start.ProbeCount,
		f.PingCount - start.PingCount, f.ConnectionCount - start.ConnectionCount,
	}
}

// WriteGap is the longest time in which one shard answered no write.
type WriteGap struct {
	Shard        uint32  `json:"shard"`
	Milliseconds float64 `json:"ms"`
}

// Second is one element of the timeline, which includes the warm-up.
type Second struct {
	Second     int     `json:"second"`
	WriteCount uint64  `json:"writes"`
	ReadCount  uint64  `json:"reads"`
	ErrorCount uint64  `json:"errors,omitempty"`
	WriteP50   float64 `json:"write_p50_ms"`
	WriteP99   float64 `json:"write_p99_ms"`
	WriteMax   float64 `json:"write_max_ms"`
	ReadP99    float64 `json:"read_p99_ms"`
	SubsetP99  float64 `json:"subset_write_p99_ms,omitempty"`
}

// GetPhase returns the figures of the first phase with that name, or zeros.
func (r *Report) GetPhase(name string) Figures {
	if index := slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Name == name }); index >= 0 {
		return r.Phases[index].Figures
	}
	return Figures{}
}

func (f *Figures) getAbortedShare() float64 {
	abortedCount := f.ErrorCount
	if f.Server != nil {
		abortedCount += f.Server.Counters["transaction_aborts"]
	}
	return float64(abortedCount) / float64(max(f.WriteCount+f.ConditionFailedCount+abortedCount, 1))
}

// CheckVerified returns why Verified is false, or nil.
func (r *Report) CheckVerified() error {
	switch {
	case r.Verified:
		return nil
	case r.ViolationCount > 0:
		return fmt.Errorf("%d wrong answers; the first: %s", r.ViolationCount, r.Violations[0])
	case r.Verification.Problem != "":
		return fmt.Errorf("the final check did not finish: %s", r.Verification.Problem)
	default:
		return fmt.Errorf("no request was answered; errors: %v", r.ErrorExamples)
	}
}

// WriteText prints the main figures for a person.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s, %d keys, %.1f s\n", r.Workload, r.KeyCount, r.DurationSeconds)
	printLatency := func(name string, rate float64, latency Latency) {
		fmt.Fprintf(output, "%-7s %9.0f/s  %s\n", name, rate, latency.formatLatency())
	}
	printLatency("writes", r.WritesPerSecond, r.WriteLatency)
	printLatency("reads", r.ReadsPerSecond, r.ReadLatency)
	if r.FlowLatency != (Latency{}) && r.ReadCount > 0 {
		printLatency("flows", r.ReadsPerSecond, r.FlowLatency) // a flow has one read
	}
	if r.AbortedShare != nil {
		fmt.Fprintf(output, "aborted: %.3f%%, money conserved: %t\n", *r.AbortedShare*100, r.Verification.IsConserved)
	}
	if r.Verification.ReceiptCount > 0 {
		fmt.Fprintf(output, "delay of %d sampled refunds: %s\n", r.Verification.ReceiptCount, r.Verification.RefundDelay.formatLatency())
	}
	if server := r.Server; server != nil {
		fmt.Fprintf(output, "servers: %.1f cores, %.1f µs and %.0f device bytes per write, %d MiB peak\n",
			server.Cores, server.CPUPerWrite, server.DeviceBytesPerWrite, server.PeakResidentBytes>>20)
	}
	fmt.Fprintf(output, "failed conditions: %d, errors: %d (and %d in the warm-up), verified: %t\n", r.ConditionFailedCount, r.ErrorCount, r.WarmupErrorCount, r.Verified)
	for _, kind := range slices.Sorted(maps.Keys(r.ErrorCounts)) {
		fmt.Fprintf(output, "errors of kind %s: %d\n", kind, r.ErrorCounts[kind])
	}
	for _, code := range slices.Sorted(maps.Keys(r.ErrorExamples)) {
		fmt.Fprintf(output, "example of %s: %s\n", code, r.ErrorExamples[code])
	}
}

// divideRounded returns a quotient with three decimals, or 0 if divisor is 0.
func divideRounded(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1000) / 1000
}

// summarizePhases returns all phases but the last, which only holds the answers
// that arrived after the end of the load.
func (r *recorder) summarizePhases() []Phase {
	var phases []Phase
	for index, p := range r.phases[:len(r.phases)-1] {
		phases = append(phases, Phase{p.name, divideRounded((p.start - r.phases[0].start).Seconds(), 1), r.summarizePhase(p, r.phases[index+1].usage)})
	}
	return phases
}

func (r *recorder) summarizePhase(p *phase, endUsage usage) Figures {
	// A gap also extends to the end of the phase, on each shard that ever had a write.
	for shard := range p.lastWrites {
		if slices.ContainsFunc(r.phases, func(other *phase) bool { return other.lastWrites[shard] != 0 }) {
			p.extendGap(uint32(shard), p.end)
		}
	}
	seconds, requestCount := (p.end - p.start).Seconds(), p.droppedCount
	for _, count := range p.resultCounts {
		requestCount += count
	}
	errorCounts := maps.Clone(p.droppedCounts)
	for kind, count := range p.errorCounts {
		errorCounts[kind.formatKind()] += count
	}
	return Figures{
		DurationSeconds:      divideRounded(seconds, 1),
		Server:               summarizeServers(p.usage.servers, endUsage.servers, &p.interval),
		ClientCPUPerRequest:  divideRounded(float64((endUsage.clientCPU - p.usage.clientCPU).Microseconds()), float64(p.finishedCount)),
		Clients:              endUsage.clients.subtractFigures(p.usage.clients),
		WritesPerSecond:      divideRounded(float64(p.writeCount), seconds),
		ReadsPerSecond:       divideRounded(float64(p.readCount), seconds),
		WriteLatency:         p.writes.getSummary(),
		ReadLatency:          p.reads.getSummary(),
		SubsetWriteLatency:   p.subset.getSummary(),
		RefusalLatency:       p.refusals.getSummary(),
		FlowLatency:          p.flows.getSummary(),
		SendDelay:            p.sendDelays.getSummary(),
		SlowShare:            float64(p.slowCount+p.droppedCount) / float64(max(requestCount, 1)),
		LongestWriteGap:      p.longestGap,
		WriteCount:           p.writeCount,
		ReadCount:            p.readCount,
		ConditionFailedCount: p.resultCounts[resultConditionFailed],
		ErrorCount:           p.getErrorCount(),
		ErrorCounts:          errorCounts,
		RefusedCount:         p.resultCounts[resultRefused],
		UnknownCount:         p.resultCounts[resultUnknown],
		DroppedCount:         p.droppedCount,
		RetriedRefusalCount:  p.retriedCount,
	}
}

// summarizeSeconds returns the complete seconds of the load.
func (r *recorder) summarizeSeconds() []Second {
	var timeline []Second
	end := r.phases[len(r.phases)-1].start
	r.findSecond(end)
	for index, second := range r.seconds {
		if second.end > end {
			break
		}
		writes := second.writes.getSummary()
		timeline = append(timeline, Second{
			Second: index, WriteCount: second.writeCount, ReadCount: second.readCount, ErrorCount: second.getErrorCount(),
			WriteP50: writes.P50, WriteP99: writes.P99, WriteMax: writes.Max,
			ReadP99: second.reads.getSummary().P99, SubsetP99: second.subset.getSummary().P99,
		})
	}
	return timeline
}

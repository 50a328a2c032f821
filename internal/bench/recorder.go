package bench

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	bufferCount     = 64
	collectInterval = 20 * time.Millisecond
	slowLatency     = 2 * time.Second
)

type callResult uint8

const (
	resultApplied callResult = iota
	resultConditionFailed
	// resultRefused is "not applied" because of overload.
	resultRefused
	resultNotApplied
	resultUnknown
	callResultCount
	// resultRetried is a refusal after which the request goes on.
	resultRetried
)

func classifyResponse(response *onelogv1.Response) callResult {
	switch response.Outcome {
	case request.Applied:
		return resultApplied
	case request.ConditionFailed:
		return resultConditionFailed
	case request.NotApplied:
		if response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED {
			return resultRefused
		}
		return resultNotApplied
	default:
		return resultUnknown
	}
}

// The kinds of errors that no response causes.
const (
	droppedAtLimit = "dropped/in_flight_limit"
	droppedLate    = "dropped/generator_late"
)

// errorKind classifies the error of a response.
type errorKind struct {
	code   onelogv1.ErrorCode
	reason onelogv1.RefusalReason
}

func (k errorKind) formatKind() string {
	if reason := request.FormatReason(k.reason); reason != "" {
		return request.FormatCode(k.code) + "/" + reason
	}
	return request.FormatCode(k.code)
}

// sample is one finished request.
type sample struct {
	scheduled, finished, sendDelay time.Duration
	// flowStart is 0 unless the request ends a flow.
	flowStart        time.Duration
	shard, lastShard uint32
	isWrite          bool
	result           callResult
	errorKind        errorKind
}

func (s *sample) isError() bool { return s.result >= resultRefused }

// droppedArrivals were scheduled evenly over [start, end], and never sent.
type droppedArrivals struct {
	kind       string
	start, end time.Duration
	count      uint64
	// writeShare of them are writes.
	writeShare float64
	// timeout stands for their latency, so that no percentile gains from a drop.
	timeout time.Duration
}

// countBefore returns the number of arrivals that were scheduled before limit.
func (d *droppedArrivals) countBefore(limit time.Duration) uint64 {
	switch {
	case limit <= d.start:
		return 0
	case limit >= d.end:
		return d.count
	default:
		return uint64(math.Ceil(float64(d.count) * float64(limit-d.start) / float64(d.end-d.start)))
	}
}

// interval accumulates a phase or one second. Throughput counts a request when it
// finishes. All else counts it when it was scheduled, so slow requests at the end
// of an interval are not lost.
type interval struct {
	start, end                            time.Duration
	writeCount, readCount, finishedCount  uint64
	resultCounts                          [callResultCount]uint64
	droppedCount, slowCount, retriedCount uint64
	writes, reads, subset, refusals       latencyHistogram
}

func (i *interval) addFinished(s *sample) {
	i.finishedCount++
	if s.result == resultApplied && s.isWrite {
		i.writeCount++
	} else if s.result == resultApplied {
		i.readCount++
	}
}

func (i *interval) addScheduled(s *sample, inSubset bool) {
	latency := s.finished - s.scheduled
	i.resultCounts[s.result]++
	if latency > slowLatency {
		i.slowCount++
	}
	switch {
	case s.result == resultRefused:
		i.refusals.addLatency(latency)
		return
	case s.isWrite:
		i.writes.addLatency(latency)
	default:
		i.reads.addLatency(latency)
	}
	if inSubset && s.isWrite {
		i.subset.addLatency(latency)
	}
}

// addDropped returns the number of arrivals that belong to the interval. The current phase has no end.
func (i *interval) addDropped(d *droppedArrivals) uint64 {
	count := d.countBefore(cmp.Or(i.end, math.MaxInt64)) - d.countBefore(i.start)
	// Rounding the totals keeps the share exact when arrivals come one at a time.
	writeCount := uint64(float64(i.droppedCount+count)*d.writeShare) - uint64(float64(i.droppedCount)*d.writeShare)
	i.droppedCount += count
	i.writes.addLatencies(d.timeout, writeCount)
	i.reads.addLatencies(d.timeout, count-writeCount)
	return count
}

func (i *interval) getErrorCount() uint64 {
	return i.droppedCount + i.resultCounts[resultRefused] + i.resultCounts[resultNotApplied] + i.resultCounts[resultUnknown]
}

// phase is a named interval of the load.
type phase struct {
	interval
	name string
	// lastWrites is the time of each shard's latest acknowledged write in the phase.
	lastWrites        []time.Duration
	longestGap        WriteGap
	sendDelays, flows latencyHistogram
	errorCounts       map[errorKind]uint64
	droppedCounts     map[string]uint64
	// usage is the cumulative resource usage at the start.
	usage usage
}

func (p *phase) extendGap(shard uint32, now time.Duration) {
	if gap := toMilliseconds(now - max(p.lastWrites[shard], p.start)); gap > p.longestGap.Milliseconds {
		p.longestGap = WriteGap{Shard: shard, Milliseconds: gap}
	}
	p.lastWrites[shard] = max(p.lastWrites[shard], now)
}

type sampleBuffer struct {
	sync.Mutex
	samples []sample
	_       [32]byte // fills a cache line
}

// recorder turns samples into figures. Callbacks only append to a buffer, chosen
// by shard so that each shard's samples stay in order; collectSamples does the rest.
type recorder struct {
	buffers [bufferCount]sampleBuffer

	// firstErrors maps each onelogv1.ErrorCode to its first message.
	firstErrors sync.Map

	mutex    sync.Mutex
	spare    []sample
	inSubset []bool // by shard
	// phases is ordered by time, and each ends where the next starts.
	phases []*phase
	// seconds[i] starts i seconds after the first phase.
	seconds []*interval
	// hasWarmup is set if the first phase is not reported: see findOwner.
	hasWarmup bool
	// frozenCount seconds have dropped their histograms.
	frozenCount int
}

func newRecorder(shardCount uint32, subset []uint32) (*recorder, error) {
	r := &recorder{inSubset: make([]bool, shardCount+1)}
	return r, r.setSubset(subset)
}

func (r *recorder) setSubset(shards []uint32) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.inSubset)
	for _, shard := range shards {
		if shard == 0 || int(shard) >= len(r.inSubset) {
			return fmt.Errorf("subset shard is %d, expected 1 to %d", shard, len(r.inSubset)-1)
		}
		r.inSubset[shard] = true
	}
	return nil
}

func (r *recorder) addSample(s sample, failure *onelogv1.Error) {
	s.errorKind = errorKind{failure.GetCode(), failure.GetReason()}
	buffer := &r.buffers[s.shard%bufferCount]
	buffer.Lock()
	buffer.samples = append(buffer.samples, s)
	buffer.Unlock()
	if failure != nil {
		r.firstErrors.LoadOrStore(failure.Code, failure.Message)
	}
}

func (r *recorder) collectErrorExamples() map[string]string {
	examples := map[string]string{}
	for code, message := range r.firstErrors.Range {
		examples[request.FormatCode(code.(onelogv1.ErrorCode))] = message.(string)
	}
	return examples
}

// addDropped counts each arrival in the phase and the second of its schedule.
func (r *recorder) addDropped(d *droppedArrivals) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range r.phases {
		if count := p.addDropped(d); count > 0 {
			p.droppedCounts[d.kind] += count
		}
	}
	for second := r.findSecond(d.start); second.start <= d.end; second = r.findSecond(second.end) {
		second.addDropped(d)
	}
}

// beginPhase ends the current phase at the time that getTime returns.
func (r *recorder) beginPhase(name string, getTime func() time.Duration, usage usage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := getTime()
	if len(r.phases) > 0 {
		r.phases[len(r.phases)-1].end = now
	}
	r.phases = append(r.phases, &phase{
		interval: interval{start: now}, name: name, lastWrites: make([]time.Duration, len(r.inSubset)), usage: usage,
		errorCounts: map[errorKind]uint64{}, droppedCounts: map[string]uint64{},
	})
}

func (r *recorder) findPhase(at time.Duration) *phase {
	index := len(r.phases) - 1
	for index > 0 && at < r.phases[index].start {
		index--
	}
	return r.phases[index]
}

// findOwner returns the phase in which a request was scheduled. A request of the warm-up belongs
// to the next phase if it fails in or after that phase, or outlasts it.
func (r *recorder) findOwner(s *sample) *phase {
	owner := r.findPhase(s.scheduled)
	if r.hasWarmup && owner == r.phases[0] {
		if finishedIn := r.findPhase(s.finished); finishedIn != owner && (s.isError() || finishedIn != r.phases[1]) {
			return r.phases[1]
		}
	}
	return owner
}

func (r *recorder) findSecond(at time.Duration) *interval {
	index := int((at - r.phases[0].start) / time.Second)
	for index >= len(r.seconds) {
		start := r.phases[0].start + time.Duration(len(r.seconds))*time.Second
		r.seconds = append(r.seconds, &interval{start: start, end: start + time.Second})
	}
	return r.seconds[index]
}

// collectSamples empties the buffers. No sample is expected that was scheduled
// before horizon, so earlier seconds release their histograms.
func (r *recorder) collectSamples(horizon time.Duration) {
	for index := range r.buffers {
		r.collectBuffer(&r.buffers[index])
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; r.frozenCount < len(r.seconds) && r.seconds[r.frozenCount].end < horizon; r.frozenCount++ {
		second := r.seconds[r.frozenCount]
		for _, histogram := range []*latencyHistogram{&second.writes, &second.reads, &second.subset, &second.refusals} {
			histogram.freezeSummary()
		}
	}
}

func (r *recorder) collectBuffer(buffer *sampleBuffer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	buffer.Lock()
	buffer.samples, r.spare = r.spare[:0], buffer.samples
	buffer.Unlock()
	for index := range r.spare {
		s := &r.spare[index]
		if s.result == resultRetried {
			r.findPhase(s.finished).retriedCount++
			continue
		}
		owner := r.findOwner(s)
		inSubset := r.inSubset[s.shard] && r.inSubset[cmp.Or(s.lastShard, s.shard)]
		owner.addScheduled(s, inSubset)
		owner.sendDelays.addLatency(s.sendDelay)
		if s.isError() {
			owner.errorCounts[s.errorKind]++
		}
		if s.flowStart != 0 && s.result != resultRefused {
			r.findPhase(s.flowStart).flows.addLatency(s.finished - s.flowStart)
		}
		r.findSecond(s.scheduled).addScheduled(s, inSubset)
		r.findSecond(s.finished).addFinished(s)
		finishedIn := r.findPhase(s.finished)
		finishedIn.addFinished(s)
		if s.isWrite && s.result <= resultConditionFailed {
			finishedIn.extendGap(s.shard, s.finished)
		}
	}
}

// formatProgress describes the latest complete second, if there is one.
func (r *recorder) formatProgress(now time.Duration) (string, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	at := now - time.Second - 2*collectInterval
	if at < r.phases[0].start {
		return "", false
	}
	var errorCount uint64
	for _, p := range r.phases {
		errorCount += p.getErrorCount()
	}
	second := r.findSecond(at)
	name, latency := "write", second.writes.getSummary()
	if latency == (Latency{}) {
		name, latency = "read", second.reads.getSummary()
	}
	summary := "no request of this second has finished"
	if latency != (Latency{}) {
		summary = name + " " + latency.formatLatency()
	}
	return fmt.Sprintf("%-8s %4.0fs  %8d writes/s  %8d reads/s  %s  errors %d",
		r.findPhase(at).name, (second.end - r.phases[0].start).Seconds(), second.writeCount, second.readCount, summary, errorCount), true
}

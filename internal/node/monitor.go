package node

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// sampleInterval is the mean length of a sample. Each has a random length, because a
	// fixed one would lock to the phase of a periodic pause, and then miss it.
	sampleInterval = 100 * time.Millisecond
	// idleSampleInterval applies below minActiveRate requests per second, which exceeds the controller's own.
	idleSampleInterval = time.Second
	minActiveRate      = 5
	// maxSampleWeight bounds what one long sample adds to a detector.
	maxSampleWeight = 3 * sampleInterval
)

// monitor samples a store's load and latencies on its own goroutine. It decides whether the
// node is saturated, which the controller acts on, and whether it is slow, which makes it unfit.
type monitor struct {
	store  *store
	pinger pinger
	// queueDelays is indexed by worker.
	queueDelays []durationSum
	// latencies is indexed by latencyKind. The pinger has the round trips.
	latencies [roundTripLatency]movingMean
	// loopDelays, by worker, is the wait of an action that each sample posts.
	loopDelays     []movingMean
	saturationRate atomic.Uint64
	isReadBound    atomic.Bool
	// stallTime is the time.Duration of the syncs above minStall that have ended in this sample.
	stallTime atomic.Int64
	// slowReason is nil unless the node is slow.
	slowReason atomic.Pointer[string]

	// The remaining fields belong to the monitor's goroutine.
	counters *nodev1.Load
	// loops starts with the workers' loops, and is parallel to sample.workers.
	loops                      []sampledLoop
	machineBusyTime            time.Duration
	sentBytes                  uint64
	readerBusyTime, fetchCount int64
	peaks                      latencyPeaks
	sample                     loadSample
	saturation                 saturationDetector
	slowness                   slownessDetector
}

// sampledLoop holds a loop's counters at the last sample.
type sampledLoop struct {
	*eventloop.Loop
	busyTime, backlogTime time.Duration
}

func newMonitor(s *store) *monitor {
	workerCount := s.config.WorkerCount
	return &monitor{
		store: s, pinger: pinger{store: s, startTime: time.Now(), peers: map[uint32]*pingedPeer{}},
		queueDelays: make([]durationSum, workerCount), loopDelays: make([]movingMean, workerCount),
	}
}

// observeTrace takes the finished trace of a request that a worker has served.
func (m *monitor) observeTrace(workerIndex int, task *shard.Task) {
	m.queueDelays[workerIndex].addDuration(task.Trace.Durations[shard.StageQueue])
}

// observeSync takes the duration of a finished sync of the log.
func (m *monitor) observeSync(duration time.Duration) {
	if m.latencies[syncLatency].addDuration(duration); duration > minStall {
		m.stallTime.Add(int64(duration))
	}
}

// run samples rarely and sends nothing while neither the node nor a peer has requests.
func (m *monitor) run() {
	for _, w := range m.store.workers {
		m.loops = append(m.loops, sampledLoop{Loop: w.loop})
	}
	for _, loop := range m.store.clientLoops {
		m.loops = append(m.loops, sampledLoop{Loop: loop})
	}
	m.counters, m.sample.workers = m.store.getLoad(), make([]workerSample, len(m.loops))
	var loadedUntil time.Time
	for interval := idleSampleInterval; ; {
		startTime := time.Now()
		if clock.Sleep(m.store.ctx, interval) != nil {
			return
		}
		m.takeSample(time.Since(startTime), interval)
		m.saturation.addSample(&m.sample)
		m.isReadBound.Store(m.saturation.isReadBound())
		if m.saturationRate.Swap(m.saturation.getSaturationRate()) == 0 && m.saturation.isSaturated {
			wakeup.Signal(m.store.node.saturationEvents)
		}
		report, peerReports := m.compareLatencies()
		if m.saturation.backlogTime > 0 || report.isSlow || float64(m.sample.requestCount) > minActiveRate*m.sample.duration.Seconds()+1 {
			loadedUntil = time.Now().Add(reportLifetime)
		}
		interval, report.needsReports = idleSampleInterval, time.Now().Before(loadedUntil)
		if report.needsReports || slices.ContainsFunc(peerReports, func(peer latencyReport) bool { return peer.needsReports }) {
			interval = sampleInterval/2 + rand.N(sampleInterval)
			m.measureLoopDelays()
			m.pinger.sendPings(&report)
			// A ping misses an intermittent fault by chance, so a second one makes the time to detect it less random.
			time.AfterFunc(rand.N(interval), func() { m.pinger.sendPings(&report) })
		}
	}
}

func (m *monitor) measureLoopDelays() {
	postTime := time.Now()
	m.store.postToAll(func(w *worker) { m.loopDelays[w.index].addDuration(time.Since(postTime)) })
}

// compareLatencies ends the sample of each latency, updates slowReason, and returns the report for the peers.
func (m *monitor) compareLatencies() (report latencyReport, peerReports []latencyReport) {
	m.latencies[schedulingLatency].addDuration(m.sample.schedulingDelay)
	for kind := range m.latencies {
		report.means[kind] = m.latencies[kind].finishSample()
	}
	report.means[roundTripLatency], peerReports = m.pinger.finishSample()
	load := ownLoad{coreUtilization: m.sample.coreUtilization, sendRate: m.sample.sendRate, hasBacklog: m.saturation.backlogTime > 0 || m.sample.hasBacklog()}
	for index := range m.loopDelays {
		load.loopDelay = max(load.loopDelay, m.loopDelays[index].finishSample())
	}
	m.slowness.addSample(m.sample.duration, describeOutlier(&report, peerReports, load), peerReports)
	report.means[syncLatency] = max(report.means[syncLatency], m.sample.pendingStall)
	report.means = m.peaks.addSample(m.sample.duration, report.means)
	if report.isSlow = m.slowness.reason != ""; !report.isSlow {
		if m.slowReason.Swap(nil) != nil {
			m.store.logger.Info("the node is no longer slow")
		}
	} else if m.slowReason.Swap(new(m.slowness.reason)) == nil {
		m.store.logger.Warn("the node is slow; handing over leadership", "reason", m.slowness.reason, "recovery_delay", m.slowness.recoveryDelay)
	}
	return report, peerReports
}

// takeSample ends a sample that lasted for duration instead of interval.
func (m *monitor) takeSample(duration, interval time.Duration) {
	previous, current, sample := m.counters, m.store.getLoad(), &m.sample
	m.counters = current
	sample.duration, sample.schedulingDelay = duration, duration-interval
	sample.requestCount = current.RequestCount - previous.RequestCount
	sample.coreUtilization = float64(current.CoreBusyNs-previous.CoreBusyNs) / float64(duration)
	_, sentBytes := m.store.transport.GetSentCounts()
	sample.sendRate, m.sentBytes = float64(sentBytes-m.sentBytes)/duration.Seconds(), sentBytes
	m.sampleReaders(current.ReaderBusyNs - previous.ReaderBusyNs)
	m.sampleStalls()
	for index, last := range m.loops {
		next := sampledLoop{last.Loop, last.GetBusyTime(), last.GetBacklogTime()}
		m.loops[index], sample.workers[index].utilization = next, float64(next.busyTime-last.busyTime)/float64(duration)
		sample.workers[index].socketBacklog = float64(next.backlogTime-last.backlogTime) / float64(duration)
	}
	// An idle node skips the cost of reading the machine's counters.
	previousBusyTime := m.machineBusyTime
	if getBusyTime := m.store.config.GetMachineBusyTime; getBusyTime != nil && interval != idleSampleInterval {
		m.machineBusyTime = getBusyTime()
	}
	sample.hasSpareCores = float64(m.machineBusyTime-previousBusyTime) < lightMachineUtilization*float64(duration)
	for index, w := range m.store.workers {
		worker := &sample.workers[index]
		w.isLightlyLoaded.Store(sample.hasSpareCores && worker.utilization < backlogUtilization)
		// At a low rate of expensive requests, not every sample has a trace.
		if delay := m.queueDelays[index].takeMean(); delay > 0 || worker.utilization <= backlogUtilization {
			worker.queueDelay = delay
		}
	}
}

// sampleReaders takes the increase of Load.reader_busy_ns. The read latency omits the wait
// for a reader, which grows with the node's load and with the misses of a cold cache.
func (m *monitor) sampleReaders(busyNs uint64) {
	busyTime, fetchCount := m.store.readerBusyTime.Load(), m.store.fetchCount.Load()
	if fetchCount > m.fetchCount {
		m.latencies[readLatency].addDuration(time.Duration((busyTime - m.readerBusyTime) / (fetchCount - m.fetchCount)))
	}
	m.sample.hasReadBacklog = len(m.store.scanJobs) > 0 || len(m.store.readJobs) > 0 && fetchCount > m.fetchCount
	m.sample.readerUtilization = float64(busyNs) / float64(m.sample.duration)
	m.readerBusyTime, m.fetchCount = busyTime, fetchCount
}

func (m *monitor) sampleStalls() {
	sample := &m.sample
	if sample.stallTime = time.Duration(m.stallTime.Swap(0)); sample.isDescheduled() && sample.schedulingDelay > minStall {
		sample.stallTime = max(sample.stallTime, sample.schedulingDelay)
	}
	if sample.pendingStall, _ = m.store.log.GetStall(); sample.pendingStall <= minStall {
		sample.pendingStall = 0
	}
}

package health

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/eventloop"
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

// sampler measures a store's load and latencies on its own goroutine. It decides whether the
// node is saturated, which the controller acts on, and whether it is slow, which makes it unfit.
type sampler struct {
	*environment
	pinger  pinger
	traffic trafficObserver
	// latencies is indexed by latencyKind. The pinger has the round trips.
	latencies                       [roundTripLatency]movingMean
	saturationRate, utilizationBits atomic.Uint64
	isReadingTables                 atomic.Bool
	// cpuUtilizationBits is the float64 of Monitor.GetCPUUtilization.
	cpuUtilizationBits atomic.Uint64
	// stallTime is the time.Duration of the syncs above minStall that have ended in this sample.
	stallTime atomic.Int64
	// slowReason is nil unless the node is slow.
	slowReason atomic.Pointer[string]

	// The remaining fields belong to the sampler's goroutine.
	counters *nodev1.Load
	// loops is parallel to sample.workers. clientLoops count only in the utilization: spread leaders would multiply their connections.
	loops, clientLoops []sampledLoop
	// machineBusyTime was read machineSampleAge ago.
	machineBusyTime, machineSampleAge time.Duration
	machineUtilization                float64
	sentBytes                         uint64
	readerBusyTime, fetchCount        int64
	peaks                             latencyPeaks
	sample                            loadSample
	saturation                        saturationDetector
	slowness                          slownessDetector
	throttling                        throttlingDetector
}

// sampledLoop holds a loop's counters at the last sample.
type sampledLoop struct {
	*eventloop.Loop
	busyTime, backlogTime time.Duration
}

func newSampler(shared *environment) *sampler {
	return &sampler{
		environment: shared, pinger: pinger{environment: shared, startTime: time.Now(), peers: map[uint32]*pingedPeer{}},
		traffic: trafficObserver{rateDrops: make(chan struct{}, 1)},
	}
}

func (s *sampler) getLoad() *nodev1.Load {
	load := &nodev1.Load{
		ElapsedNs:      uint64(time.Duration(s.transport.GetElapsedMilli()) * time.Millisecond),
		ReaderBusyNs:   s.Readers.getBusyTime(),
		SaturationRate: s.saturationRate.Load(),
	}
	for _, w := range s.Workers {
		load.WorkerBusyNs = append(load.WorkerBusyNs, uint64(w.Loop.GetBusyTime()))
		load.RequestCount += w.ServedCount.Load()
		load.CallCount += w.CallCount.Load()
		load.TraceCount, load.LogLatencySum = load.TraceCount+w.traceCount.Load(), load.LogLatencySum+w.logLatencySum.Load()
	}
	if s.GetCoreBusyTime != nil {
		load.CoreBusyNs = uint64(s.GetCoreBusyTime())
	}
	return load
}

// observeSync takes the duration of a finished sync of the log.
func (s *sampler) observeSync(duration time.Duration) {
	if s.latencies[syncLatency].addDuration(duration); duration > minStall {
		s.stallTime.Add(int64(duration))
	}
}

// run samples rarely and sends nothing while neither the node nor a peer has requests or a stalled log.
func (s *sampler) run(ctx context.Context, clientLoops []*eventloop.Loop) {
	for _, loop := range clientLoops {
		s.clientLoops = append(s.clientLoops, sampledLoop{Loop: loop})
	}
	for _, w := range s.Workers {
		s.loops = append(s.loops, sampledLoop{Loop: w.Loop})
	}
	s.counters, s.sample.workers = s.getLoad(), make([]workerSample, len(s.loops))
	var loadedUntil time.Time
	for interval := idleSampleInterval; ; {
		startTime := time.Now()
		if clock.Sleep(ctx, interval) != nil {
			return
		}
		s.takeSample(time.Since(startTime), interval)
		s.publishUtilization()
		s.publishCPUUtilization()
		s.saturation.addSample(&s.sample)
		if s.saturationRate.Swap(s.saturation.getSaturationRate()) == 0 && s.saturation.isSaturated {
			s.OnSaturation()
		}
		report, peerReports := s.compareLatencies()
		s.traffic.addSample(&s.sample, math.Float64frombits(s.utilizationBits.Load()), report.means[roundTripLatency])
		// Without reports, a node takes a stall of all disks for its own fault.
		if s.saturation.backlogTime > 0 || report.isSlow || s.sample.hasRequests() || report.means[syncLatency] > MaxLogStall {
			loadedUntil = time.Now().Add(reportLifetime)
		}
		interval, report.needsReports = idleSampleInterval, time.Now().Before(loadedUntil)
		if report.needsReports || slices.ContainsFunc(peerReports, func(peer latencyReport) bool { return peer.needsReports }) {
			interval = sampleInterval/2 + rand.N(sampleInterval)
			s.measureLoopDelays()
			s.pinger.sendPings(&report)
			// A ping misses an intermittent fault by chance, so a second one makes the time to detect it less random.
			time.AfterFunc(rand.N(interval), func() { s.pinger.sendPings(&report) })
		}
	}
}

// publishUtilization averages the latest sample with the earlier ones.
func (s *sampler) publishUtilization() {
	utilization := max(s.sample.coreUtilization, s.sample.readerUtilization)
	for index, last := range s.clientLoops {
		s.clientLoops[index].busyTime = last.GetBusyTime()
		utilization = max(utilization, float64(s.clientLoops[index].busyTime-last.busyTime)/float64(s.sample.duration))
	}
	for _, worker := range s.sample.workers {
		utilization = max(utilization, worker.utilization)
	}
	s.utilizationBits.Store(math.Float64bits((min(utilization, 1) + math.Float64frombits(s.utilizationBits.Load())) / 2))
}

// publishCPUUtilization averages the latest sample with the earlier ones, unless that sample is a light load.
func (s *sampler) publishCPUUtilization() {
	utilization, isLightlyLoaded := s.machineUtilization, true
	for index, w := range s.Workers {
		utilization, isLightlyLoaded = max(utilization, s.sample.workers[index].utilization), isLightlyLoaded && w.IsLightlyLoaded()
	}
	if utilization = (min(utilization, 1) + math.Float64frombits(s.cpuUtilizationBits.Load())) / 2; isLightlyLoaded {
		utilization = 0
	}
	s.cpuUtilizationBits.Store(math.Float64bits(utilization))
}

func (s *sampler) measureLoopDelays() {
	postTime := time.Now()
	for _, w := range s.Workers {
		w.Post(func() { w.loopDelay.addDuration(time.Since(postTime)) })
	}
}

// compareLatencies ends the sample of each latency, updates slowReason, and returns the report for the peers.
func (s *sampler) compareLatencies() (report latencyReport, peerReports []latencyReport) {
	s.latencies[schedulingLatency].addDuration(s.sample.schedulingDelay)
	for kind := range s.latencies {
		report.means[kind] = s.latencies[kind].finishSample()
	}
	report.means[roundTripLatency], peerReports = s.pinger.finishSample()
	isThrottled, mayStarve, hasDebt := false, false, false
	load := ownLoad{coreUtilization: s.sample.coreUtilization, sendRate: s.sample.sendRate, hasBacklog: s.saturation.backlogTime > 0 || s.sample.hasBacklog()}
	for _, w := range s.Workers {
		load.loopDelay = max(load.loopDelay, w.loopDelay.finishSample())
		isThrottled, mayStarve = isThrottled || w.IsThrottled.Load(), mayStarve || w.FollowsMostShards.Load() && w.LedDataShardCount.Load() > 0
		hasDebt = hasDebt || w.HasCompactionDebt.Load()
	}
	s.slowness.addSample(s.sample.duration, describeOutlier(&report, peerReports, load), peerReports)
	report.means[throttlingLatency] = max(
		s.throttling.addSample(s.sample.duration, isThrottled, mayStarve, peerReports), s.throttling.addDebtSample(s.sample.duration, hasDebt))
	reason := cmp.Or(s.slowness.reason, s.throttling.reason)
	report.means[syncLatency] = max(report.means[syncLatency], s.sample.pendingStall)
	report.means = s.peaks.addSample(s.sample.duration, report.means)
	if report.isSlow = reason != ""; !report.isSlow {
		if s.slowReason.Swap(nil) != nil {
			s.Logger.Info("the node is no longer slow")
		}
	} else if s.slowReason.Swap(&reason) == nil {
		s.Logger.Warn("the node is slow; handing over leadership", "reason", reason)
	}
	return report, peerReports
}

// takeSample ends a sample that lasted for duration instead of interval.
func (s *sampler) takeSample(duration, interval time.Duration) {
	previous, current, sample := s.counters, s.getLoad(), &s.sample
	s.counters = current
	sample.duration, sample.schedulingDelay = duration, duration-interval
	sample.requestCount = current.RequestCount - previous.RequestCount
	sample.coreUtilization = float64(current.CoreBusyNs-previous.CoreBusyNs) / float64(duration)
	_, sentBytes := s.transport.GetSentCounts()
	sample.sendRate, s.sentBytes = float64(sentBytes-s.sentBytes)/duration.Seconds(), sentBytes
	s.sampleReaders(current.ReaderBusyNs - previous.ReaderBusyNs)
	s.sampleStalls()
	for index, last := range s.loops {
		next := sampledLoop{last.Loop, last.GetBusyTime(), last.GetBacklogTime()}
		s.loops[index], sample.workers[index].utilization = next, float64(next.busyTime-last.busyTime)/float64(duration)
		sample.workers[index].socketBacklog = float64(next.backlogTime-last.backlogTime) / float64(duration)
	}
	s.sampleMachine(interval == idleSampleInterval)
	for index, w := range s.Workers {
		worker := &sample.workers[index]
		w.isLightlyLoaded.Store(sample.hasSpareCores && worker.utilization < backlogUtilization)
		// At a low rate of expensive requests, not every sample has a trace.
		if delay := w.queueDelay.takeMean(); delay > 0 || worker.utilization <= backlogUtilization {
			worker.queueDelay = delay
		}
	}
}

// sampleMachine updates hasSpareCores. Reading the machine's counters takes about 0.5 ms, so an idle
// node skips it, and one that only follows does it once per idleSampleInterval.
func (s *sampler) sampleMachine(isIdle bool) {
	sample := &s.sample
	s.machineSampleAge += sample.duration
	switch {
	case isIdle || s.GetMachineBusyTime == nil:
		s.machineUtilization = 0
	case sample.hasRequests() || s.machineSampleAge >= idleSampleInterval:
		busyTime, _ := s.GetMachineBusyTime()
		s.machineUtilization = float64(busyTime-s.machineBusyTime) / float64(s.machineSampleAge)
		s.machineBusyTime, s.machineSampleAge = busyTime, 0
	}
	sample.hasSpareCores = s.machineUtilization < lightMachineUtilization
}

// sampleReaders takes the increase of Load.reader_busy_ns. The read latency omits the wait
// for a reader, which grows with the node's load and with the misses of a cold cache.
func (s *sampler) sampleReaders(busyNs uint64) {
	busyTime, fetchCount := s.Readers.readerBusyTime.Load(), s.Readers.fetchCount.Load()
	if fetchCount > s.fetchCount {
		s.latencies[readLatency].addDuration(time.Duration((busyTime - s.readerBusyTime) / (fetchCount - s.fetchCount)))
	}
	lookupCount, scanCount := s.Readers.getQueueLengths()
	s.sample.hasReadBacklog = scanCount > 0 || lookupCount > 0 && fetchCount > s.fetchCount
	s.sample.readerUtilization = float64(busyNs) / float64(s.sample.duration)
	s.isReadingTables.Store(fetchCount > s.fetchCount && s.sample.readerUtilization > coldReaderUtilization)
	s.readerBusyTime, s.fetchCount = busyTime, fetchCount
}

func (s *sampler) sampleStalls() {
	sample := &s.sample
	if sample.stallTime = time.Duration(s.stallTime.Swap(0)); sample.isDescheduled() && sample.schedulingDelay > minStall {
		sample.stallTime = max(sample.stallTime, sample.schedulingDelay)
	}
	if sample.pendingStall, _ = s.GetLogStall(); sample.pendingStall <= minStall {
		sample.pendingStall = 0
	}
}

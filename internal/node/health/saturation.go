package health

import "time"

// The thresholds of saturation (journal/leader-placement.md).
const (
	// Below lightMachineUtilization, CPU is cheaper than latency. A busy worker then needs no queue to
	// count as a backlog, and another one spends messages to answer reads sooner.
	lightMachineUtilization = 0.4
	// A worker has a backlog while it is above backlogUtilization and its requests wait for longer
	// than backlogDelay. Neither suffices: a loop batches, so it is mostly busy long before its limit,
	// and requests also wait for an idle loop, while a disk stalls or a leader changes.
	backlogUtilization = 0.75
	backlogDelay       = 3 * time.Millisecond
	// Requests also wait in sockets, where no trace sees them. That is a backlog during more than socketBacklogShare of a sample.
	socketBacklogShare = 0.5
	// Above coldReaderUtilization, a node declines further leaderships.
	coldReaderUtilization = 0.3
	// fullCoreUtilization is a limit by itself, because it counts CPU time and not wall time.
	fullCoreUtilization = 0.95
	// maxSchedulingDelay is the wakeup latency beyond which a process with spare cores is short of CPU.
	maxSchedulingDelay = 5 * time.Millisecond

	// A sync or a pause of the process above minStall is a stall. A node with a fifth of its capacity to spare
	// needs drainFactor times as long for the requests that arrived meanwhile. That backlog does not count.
	minStall     = 100 * time.Millisecond
	drainFactor  = 4
	maxDrainTime = 5 * time.Second

	// saturationDelay of backlog makes a node saturated.
	saturationDelay = 1500 * time.Millisecond
	// With spare cores a backlog counts spareCoreFactor times, because spreading by mistake then delays no request.
	spareCoreFactor = 3
	// Time without a backlog counts backlogDecayFactor times against it, up to maxBacklogTime.
	backlogDecayFactor = 2
	maxBacklogTime     = 2 * time.Second
)

// workerSample is the part of a loadSample for one worker.
type workerSample struct {
	// utilization and socketBacklog are the shares of the sample in eventloop.Loop.GetBusyTime and GetBacklogTime.
	utilization, socketBacklog float64
	// queueDelay is the mean time that the latest traced requests spent in shard.StageQueue.
	queueDelay time.Duration
}

// loadSample describes a node during one interval of the sampler.
type loadSample struct {
	duration time.Duration
	// schedulingDelay is how late the sampler woke up.
	schedulingDelay time.Duration
	requestCount    uint64
	coreUtilization float64
	// sendRate is the bytes per second to all peers.
	sendRate float64
	workers  []workerSample
	// hasReadBacklog is set if scans wait, or lookups do although the readers make progress.
	hasReadBacklog    bool
	readerUtilization float64
	// stallTime is that of the stalls that ended in the sample. pendingStall is the age of one that has not, or 0.
	stallTime, pendingStall time.Duration
	hasSpareCores           bool
}

// hasRequests reports whether the node serves more than the controller's requests.
func (s *loadSample) hasRequests() bool {
	return float64(s.requestCount) > minActiveRate*s.duration.Seconds()+1
}

// isDescheduled reports whether something other than its own work delayed the process.
func (s *loadSample) isDescheduled() bool {
	return s.schedulingDelay > maxSchedulingDelay && s.coreUtilization < backlogUtilization
}

// hasBacklog reports whether the node's own work delays its requests, so that other leaders would help.
func (s *loadSample) hasBacklog() bool {
	hasBacklog := s.hasReadBacklog || s.coreUtilization > fullCoreUtilization
	for _, worker := range s.workers {
		hasBacklog = hasBacklog || worker.utilization > backlogUtilization && (s.hasSpareCores || worker.queueDelay > backlogDelay || worker.socketBacklog > socketBacklogShare)
	}
	return hasBacklog && !s.isDescheduled()
}

// saturationDetector is a leaky bucket of the time with a backlog. The zero value is an idle node.
type saturationDetector struct {
	backlogTime time.Duration
	isSaturated bool
	// drainTime is the remaining time in which earlier stalls explain a backlog.
	drainTime time.Duration
	// The remaining fields are sums over the samples that have counted since backlogTime was 0.
	duration     time.Duration
	requestCount uint64
}

func (d *saturationDetector) addSample(sample *loadSample) {
	d.drainTime = min(max(d.drainTime-sample.duration, 0)+drainFactor*sample.stallTime, maxDrainTime)
	if sample.pendingStall > 0 || d.drainTime > 0 && sample.hasBacklog() {
		return
	}
	if sample.hasBacklog() {
		weight := sample.duration
		if sample.hasSpareCores {
			weight *= spareCoreFactor
		}
		d.backlogTime = min(d.backlogTime+min(weight, maxSampleWeight), maxBacklogTime)
	} else if d.backlogTime -= backlogDecayFactor * sample.duration; d.backlogTime <= 0 {
		*d = saturationDetector{drainTime: d.drainTime}
		return
	}
	d.isSaturated = d.isSaturated || d.backlogTime >= saturationDelay
	d.duration, d.requestCount = d.duration+sample.duration, d.requestCount+sample.requestCount
}

// getSaturationRate returns Load.saturation_rate.
func (d *saturationDetector) getSaturationRate() uint64 {
	if !d.isSaturated {
		return 0
	}
	return max(uint64(float64(d.requestCount)/d.duration.Seconds()), 1)
}
